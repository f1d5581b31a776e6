# A second restore skips the verification of a run

**Found by** a model tester of the fixes to the history.

**Symptom.** Without a retention, a restore to a pin with a damaged run follows an earlier restore.
It replaces the intact state, and cannot be undone.

**Cause.** By reading: `restore_data` keeps some runs only for their request ids, and `verify_restore_source` skips every run of the present state.

**Still open.** No fix was tried. It should skip only runs with a live row or edge.

**Test.** `restore_verifies_a_run_that_the_present_state_keeps_only_for_request_ids` is an expected failure.
