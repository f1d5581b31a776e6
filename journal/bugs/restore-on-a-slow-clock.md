# `restore` on a host with a slow clock repeated positions

**Found by** a model tester who had not written the code, on real processes. A second restore, on a host that was 5 minutes behind, reused a row version, so a stale precondition overwrote a newer write.

**Cause.** A restored tenant's first position came from the host's clock alone.

**Fix.** It is the later time of the host and the store.

**Test.** `restore_on_a_host_with_a_slow_clock_repeats_no_position`.

**Still open.** A restore on a clock that is ahead starts ahead. If that database is lost before any backup of it, and is restored again within the clock's error, the second restore starts lower.
The new bucket has no evidence of the first restore, and the command cannot tell a fast host from a slow store. Refusing whenever the two differ would block a recovery for that rare case.
`restore_starts_above_the_positions_of_one_on_a_fast_clock` is an expected failure.
