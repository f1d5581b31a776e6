# A purge could read every run again while it blocked checkpoints

**Found by** a model tester of the history's fixes, by reading.

**Cause.** Before a purge erases pins or a history, it verifies the present runs without the checkpoint's lock, and then the newer ones with it. After any error of the first pass, the second read all runs.
The first pass did not hold its objects either, so a merge could delete one and cause such an error in an intact tenant.

**Fix.** The first pass holds its objects, and its error ends the purge.

**Test.** `purge_reads_a_damaged_present_run_only_once`. The race with a merge has no test.

**Cost.** None. Runs that were written during the first pass are still read under the lock.
