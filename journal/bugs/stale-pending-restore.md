# An old failed restore made a later one skip a tenant

**Found by** a model tester of the fixes of restores, on real processes. The later command exited 0 with "1 unchanged", and the tenant had none of the backup's rows.

**Cause.** A regression: the entries of a failed command stay in `cluster/restores`, and a rerun recognized them by its arguments alone.

**Fix.** An entry counts only while the backup has no commit from after that restore. Otherwise the tenant is refused like any that exists.

**Cost.** If a finished tenant is written and backed up before an interrupted command is repeated, the rerun restores the others and exits 1.

**Test.** `rerun_refuses_a_finished_tenant_of_which_the_backup_has_a_newer_state` failed before the fix.
