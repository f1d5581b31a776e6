# `verify` of `4e462dd` reported an intact `backup.json` as damaged

**Found by** a model tester of the operator's tools. After the operator deleted that object, that build's `backup` erased all generations.

**Cause.** The [checksum](backup-record-had-no-checksum.md) was a new field, and that build takes any unknown field for damage.

**Fix.** The checksum is a suffix of `database_id`, after the words "needs a newer Lantern". That build's `verify` and `restore` ignore the id, and its `backup` refuses the mismatch and prints it.
A checksum in `nonce` or in another object was rejected, because that `backup` would then run, and [ignore holds](old-backup-deletes-held-copy.md).

**Limit.** That build's `--adopt` overrides the refusal. So `retained_ranges`, which [guards a last copy](old-backup-deletes-last-copy.md), stays a field like `has_holds`, and is reported as damage by that build, until [a marker](old-build-adopts-a-held-backup.md) replaces both at write version 4.

**Test.** `record_with_a_checksum_is_refused_but_not_damaged_for_version_3` failed before the fix.
