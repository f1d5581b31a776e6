# A slow store clock ended a history early

**Found by** a model tester of the fixes to the history, as a regression of [taking timestamps from the store's `Date`](fast-clock-ends-pins.md). The store's clock was behind, and was then corrected.
Pins, history and deleted tenants of that period expired early by the offset.

**Cause.** Timestamps and deadlines followed the store's `Date`, and kept its error after the correction.

**Fix.** The time is a range between the wall clock and the store's. Timestamps and deadlines take its end, and expiry waits for both clocks, so neither can shorten anything.
A probe's reply carries the peer's wall time. One that agrees with the store confirms it; one that agrees with the node [confirms nothing](shared-fast-clock.md).
A wall clock that jumps more than 15 minutes ahead of the store is ignored, because S3 accepts none of its requests. Reminders that are due at once keep the store's time, which all nodes share.

| Option | Why not |
|---|---|
| Delay expiry by the size of the correction | A draft did that, but a restart forgets it |
| Trust the clock that agrees with the monotonic one | In a paused virtual machine both local clocks stop, and the store seems to jump. A forward jump is also what a correction looks like |
| Always take the later clock | A fast node would again [freeze the timestamps](clock-jump-freezes-history-times.md) |

**Tests.** `history_from_a_slow_store_clock_survives_a_restart`, `wrong_clock_expires_nothing_early_and_delays_expiry_at_most_by_its_offset`, and those of `StoreClock`.

**Changed tests.** `jump_of_either_local_clock_leaves_the_time_exact` and `wall_clock_that_is_wrong_from_the_start_is_corrected` asserted that the store always wins against a lone node, which is this bug.
They now have a peer, and assert the same exactness for both ends of the range. `jump_of_the_wall_clock_widens_the_range_unless_the_store_would_reject_it` covers a lone node's forward jump.
A tester found that its other jumps had lost their assertion. They are exact again, in `backward_jump_or_jump_of_the_monotonic_clock_leaves_the_time_exact_without_a_peer`.

**Cost.** Eight bytes in a probe's reply. What a lone node with a fast clock writes expires late by its offset, and its change feed shows that clock's times.
