# A restore repeated the positions of a repaired tenant

**Found by** a model tester of the operator's tools. A damaged tenant was deleted and restored, backed up, and got three more commits.
After a whole restore, two of their positions were given out again, and a precondition on a lost version overwrote a newer write.

**Cause.** The deletion starts a new era, up to 116 days ahead of the clock. A restore took the maximum of the clock and the backup's
position, which then was the backup's own. Epochs had the same fault.

**Fix.** Such a name gets an offset to the clock: its lead at the start of the last backup, rounded up to whole eras. The clock still rises faster
than its log, also between two restores of one backup. The offset comes from the newest state too, so it holds for `--at`, and a name that the selected
generation lacks gets a tombstone. Adding the time since each generation was rejected: an older generation would start above a newer one. Taking the
next era was rejected too, since two restores would take the same one.

**Cost.** With `--at` or `--as`, one more GET for each tenant. No format changes.

**Open.** If the bucket is lost between the deletion and the next backup, nothing that remains records the era. The name then starts
at the clock, below positions that clients have seen, so their `min_position` reads fail until they restart. Positions repeat only if the
name is deleted for damage again within that era. No rule in the restore can close this: whatever it adds, a deletion in the restored database adds an era more, and the
next restore of the same backup cannot know. The deletion would have to derive its position from the clock instead, which makes the log's safety depend on clocks.
One attempt added an era and an hour to every restored position. That made the expected failure pass, and broke `backup_under_writes_merges_and_crashes_has_every_earlier_commit`: a name that the
backup lacks still started at the clock, now below the positions that clients had seen. Nodes could add that era too, but released ones would not, a second repair still defeats it, each restore of a restored database would use up
another of the 720 eras below 2⁵³, and the documented start at the Unix time would end for every tenant. It was undone.
`restore_starts_above_the_positions_of_a_repair_after_the_last_backup` is expected to fail.

**Test.** `each_restore_of_a_repaired_tenant_starts_above_all_earlier_positions_and_epochs` failed before the fix.
