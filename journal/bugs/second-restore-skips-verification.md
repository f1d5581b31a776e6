# A second restore skipped the verification of a run

**Found by** a model tester of the fixes to the history. Without a retention, a restore to a pin with a damaged run followed an earlier restore.
It replaced the intact state, and could not be undone.

**Cause.** The verification skipped every run of the present state, but `restore_data` keeps some runs only for their request ids.

**Fix.** It skips a run only if the pin reads nothing in it that the present state does not: no row or edge that has been deleted or replaced since, no value that has been patched, and no
dropped field. The first idea, to skip the runs with a live row or edge, was too weak, because the damage can be in a block that holds only dead rows.

**Tests.** `restore_verifies_a_run_that_the_present_state_keeps_only_for_request_ids` and `restore_verifies_a_shared_run_only_if_it_brings_data_of_that_run_back`.

**Cost.** Without a retention, a restore reads every run in which something has changed since the pin, while commits go on. After scattered changes, that is the whole tenant.
