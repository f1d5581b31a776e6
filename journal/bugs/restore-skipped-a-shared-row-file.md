# A restore replaced an intact state by one with a damaged row file

**Found by** a model tester who had not written the code, on real processes. Without a retention the restore returned 200, scans then got `corruption`, and the later commits were gone.

**Cause.** The check skips a run in which the pin reads nothing new, and it skipped that run's row files too. After an earlier restore, a run without live rows can share a file with the run whose rows come back.

**Fix.** A row file is skipped only if every run of the restored state that references it is skipped. The test for missing objects in a tenant with a retention uses the same set.

**Test.** `restore_checks_a_row_file_that_it_shares_with_an_unchanged_run`.
