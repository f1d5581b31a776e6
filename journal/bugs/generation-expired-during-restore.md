# A generation expired while a restore read it

**Found by** a model tester of backups. `--keep` ran out during `restore --at`, a backup deleted the generation, and the restore failed for good.

**Cause.** A restore of a generation recorded nothing, on the assumption that a generation keeps its objects.

**Fix.** It stores a [hold](backup-between-purge-and-restore.md) on the generation: in the target if that is the backup's source, and otherwise in the backup. A backup run reads both before and
after it removes a generation from its record, and the restore reads the record after its hold, so one sees the other. `retained_ranges` lets a
killed restore be repeated with the same `--at`. A hold in `backup.json` was rejected, since each would fail a running backup.

**Limit.** A restore into another database with read-only access to the backup has no way to reach the backup run. It prints a warning and proceeds.
No fix exists for that case. The run reads the same objects whether or not such a restore is running, and without one it must delete the expired generation, since `--keep` bounds how long erased data stays. A grace period
is only a longer `--keep`, which a longer restore outlasts. The restore cannot read everything before the expiry either, and refusing a generation that is close to it would refuse restores that succeed today.
The restore fails with an error, and no node starts on its partial result. If its name is in use, it [advises no purge](purge-advised-without-a-reliable-hold.md).

**Cost.** Four GETs for a run in which a generation expires. A refused or killed restore keeps its generation, erased data included, for up to 24 hours after its start.

**Tests.** `generation_stays_while_a_restore_reads_it` failed before the fix; `expired_generation_stays_until_its_killed_restore_is_repeated_or_abandoned`.
The remaining case is the expected failure `generation_stays_while_a_restore_with_read_access_reads_it`.
