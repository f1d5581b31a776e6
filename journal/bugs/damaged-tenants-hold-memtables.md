# Damaged tenants kept a neighbour's large commits out

**Found by** a model tester of limits: two tenants that had lost their runs held 87% of the space for memtables, and every large commit of a third got 429.

**Cause.** Only a checkpoint frees a memtable, and a damaged tenant makes none.

**Fix.** If a refused commit would not fit after checkpoints of all healthy tenants, the node closes damaged ones, largest first. Their records stay in the log.
One stays open, so a single damaged tenant is never closed during its repair.

**Rejected.** Leaving such memtables out of the budget would let a few more damaged tenants exceed the memory limit.

**Test.** `several_damaged_tenants_leave_space_for_a_large_commit_of_a_neighbour`.

**Cost.** A closed tenant answers `corruption` for 10 s, to all but a deletion. Reopening it the first time seals the shared stream, as its move to a stream of its own would have later.
