# The first backup with `--keep` erased the state that it replaced

**Found by** a model tester of the operator's tools. A schedule had run without `--keep`. After a bad deletion, `backup --keep 7d` exited 0 and deleted the only copy.

**Cause.** A run stored only its own result as a generation, so the previous state had none.

**Fix.** The run that raises the retention from 0 first stores the state that it finds. One write of the record adds both, so a killed run cannot skip that.
The generation has the time in `versions.json` if that covers all its positions, and otherwise the present one. The earlier run's start would falsely promise that the state has no later commit.

**Cost.** Once, two GETs for each tenant.

**Test.** `first_run_with_a_retention_keeps_the_state_that_it_replaces`.
