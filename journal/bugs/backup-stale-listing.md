# A backup did not replace a lost object that was still listed

**Found by** a model tester of the fixes of the log and of backups, on real processes. After the manual's repair, a deletion and a backup, the backup printed "1 unchanged" and the restore failed.

**Cause.** The listing from the start of the run counted as proof that an object exists.

**Fix.** A run lists the backup's objects again after the listing lag, and repeats the tenants that need one which has gone. With `--tenant` it does not wait, and looks each object up.

**Cost.** One more listing of `runs/`, and one GET for each tenant of which the run has deleted an object. With `--tenant`, one GET for each object.

**Test.** `backup_replaces_a_lost_object_that_is_still_listed` failed before the fix.
