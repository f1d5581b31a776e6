# A damaged `backup.json` passed `verify` and blocked each restore

**Found by** a model tester of the operator's tools. After one flipped bit in `start_time_ms`, `verify` exited 0, and `restore` refused the host's clock. A flip in `retention_ms` passed too.

**Cause.** The object was JSON without a checksum.

**Fix.** It has one, which every reader checks. `verify` names a damaged record, a backup refuses it, and a restore without `--at` goes on without it.
Hiding the checksum in `nonce` was rejected: `4e462dd` writes a random one, which a reader could not tell from damage.

**Cost.** One GET for each run. `4e462dd` refuses the new field, so it is written only while the source has write version 4.

**Tests.** `changed_number_in_the_record_is_reported_and_stops_no_restore_of_the_newest_state`, `record_has_no_checksum_at_write_version_3`. The tester's script showed the bug before the fix.
`record_with_a_last_copy_is_refused_by_earlier_releases` accepted any sixth field, which the checksum would always be. It now requires `retained_ranges`.
