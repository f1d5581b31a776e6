# Build `4e462dd` deleted a held copy

**Found by** a model tester of backups, by reading. That build's `backup` ignores holds, and accepted any backup that this build had not continued at write version 4.

**Fix.** While the source has a hold, `backup.json` has the field `has_holds`, which that build refuses. Step 1 adds it before it advises the purge. If it cannot write to a backup that the build still accepts,
it asks for a run of this build instead. A successful restore or the first run after the hold removes the field.

The first fix used the [suffix of the id](old-verify-calls-record-damaged.md). A model tester of that fix then passed the `--adopt` that the old error offers, which erased the copy.
`adoption_by_version_3_is_refused_during_a_hold` covers that, unless step 1 has only read access.

**Cost.** During the hold, that build's runs fail for all tenants, and its `verify` calls the record damaged.
From write version 4, [a marker](old-build-adopts-a-held-backup.md) replaces the field.

A run of that build that has already started deletes nothing once the record has changed, but still replaces the manifest, as the same tester showed. So step 1 saves that manifest itself if the
record has no checksum: `held_copy_survives_the_manifest_write_of_a_running_backup_of_version_3`.

`f51facf` never reads the record, and has [a guard of its own](purge-advised-without-a-reliable-hold.md).

**Test.** `backup_of_version_3_is_refused_during_a_hold` failed before the fix. On real processes, that build erased the copy before the fix, and was refused after it.
