# On a full ledger, checkpoints ran one at a time, and an overloaded node kept its tenants

**Found** while checking [the fix of the transfer window](busy-threads-starved-checkpoints-of-reads.md) with a second node that joins an overloaded one. The planner moved tenants at once, but the 16 busiest stayed closed for up to 70 s, and commits failed until the load ended.

**Cause.** Memtables and waiting requests filled the memory ledger. Only one checkpoint might exceed it, and it held that permit during its reads and uploads. So the builds of hundreds of tenants took turns, and a handover waited for its turn too.
In a patched build, those of handovers needed 5 to 60 MB, waited for up to 37 s, and mostly ran for 0.2 to 1.3 s. Meanwhile the requests for the closed tenants kept the ledger full.

**Fix.** Checkpoints that do not fit run together, up to 64 of them and a sixteenth of the ledger. A larger one runs alone, as before.

**Still open.** In one of three runs with the fix, handovers again stayed closed for about 30 s.

**Cost.** Checkpoints can exceed the ledger by 3.75% of the memory limit, even if each is smaller.

**Test.** `small_checkpoints_run_together_on_a_full_ledger_up_to_a_sixteenth_of_it`. The builds of `one_checkpoint_runs_on_a_full_ledger_and_others_wait_for_it_or_for_memory` now exceed that sixteenth. [The design](../local-delay.md) has the measurements.
