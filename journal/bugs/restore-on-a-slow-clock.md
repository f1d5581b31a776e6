# `restore` on a host with a slow clock repeated positions

**Found by** a model tester who had not written the code, on real processes. A second restore, on a host that was 5 minutes behind, reused a row version, so a stale precondition overwrote a newer write.

**Cause.** A restored tenant's first position came from the host's clock alone.

**Fix.** It is the later time of the host and the store.

**Test.** `restore_on_a_host_with_a_slow_clock_repeats_no_position`.
