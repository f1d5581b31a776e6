# One lost history object made a rollback irreversible

**Found by** a model tester of the operator's tools. A tenant with a retention was intact, but a run of its last root or an archive was lost. `lantern rollback` exited 0,
and the command that it printed to reverse this got `corruption`, as did every read of the replaced state.

**Cause.** A restore added a root only for the new state. The replaced checkpoint's runs were collected, so that state depended on older roots and archives that nothing had read.
Nothing checked the restored state either, because the restore counted as reversible.

**Fix.** The replaced checkpoint becomes a root, which uploads no run. Every restore, also of a deleted tenant, reads the first byte of each object from which it brings data back.

**Tests.** `restore_to_a_damaged_state_can_be_undone`, `restore_can_be_undone_without_the_archives_of_the_undone_commits` and `restore_with_a_retention_refuses_a_state_with_a_missing_run`.

**Cost.** One more round trip for each 64 objects while commits go on, and up to one while they wait. The replaced runs stay for the retention.

A run that exists but is damaged is still restored, and that [can be undone](restore-needed-a-checkpoint.md).
