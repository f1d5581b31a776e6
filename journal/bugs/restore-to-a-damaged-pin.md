# A restore to a damaged pin replaced an intact state

**Found by** a model tester of the core. With one run of a pin missing, a restore to it returned 200. The tenant had no retention, so its 200 readable rows were gone.

**Cause.** A restore read no object of a stored run.

**Fix.** Without a history, it verifies the runs that the present state lacks, while commits go on. With a history the replaced state stays restorable, and an
undelete replaces none, so those read nothing more.

**Test.** `restore_to_a_pin_with_a_missing_run_keeps_the_present_state`.

**Cost.** Such a restore downloads the pinned runs that have been merged since: after a compaction, all of them.
