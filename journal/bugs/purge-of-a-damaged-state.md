# A purge erased the pins that could have replaced a missing run

**Found by** a model tester of the core. `compact` with `purge` returned 200 while the present run was missing.

**Cause.** The compaction of a single clean run reads nothing.

**Fix.** If the tenant has pins or a history, the purge reads the present runs from the bucket before its manifest write, and fails with `corruption`.
Most are read before it takes the checkpoint lock. An error of that pass may come from a concurrent merge, so it is repeated under the lock.

**Test.** `purge_keeps_the_pins_if_the_present_run_is_missing`.

**Cost.** Such a purge downloads the tenant once.
