# A clock that was ahead ended pins and history permanently

**Found by** a model tester of the core. A node whose clock was 10 minutes ahead briefly owned a tenant, and a pin of 300 s answered 410 after a few seconds, also
on the next owner. The tester inferred the same for the history, and a test confirmed it.

**Cause.** Every expiry trusted the local wall clock, and the next manifest made the result durable. Deleted tenants and request ids had the same mistake.
So did a clock that was behind, which stored deadlines and timestamps that had already passed.

**Fix.** `StoreClock` estimates the store's time from the `Date` header of successful responses. It equals the wall clock while the two agree. Between responses, a jump
of one local clock is detected by the other. All timestamps and deadlines use it, and every expiry compares with the earlier of it and the wall clock.

| Option | Why not |
|---|---|
| Only delay expiry until both clocks agree | A slow owner still stores early timestamps, and a fast one [future ones](clock-jump-freezes-history-times.md) |
| Only the store's time | One jump of that clock would erase data of all tenants |
| A majority of the nodes | One or two nodes have none |

**Tests.** `pin_survives_a_checkpoint_on_a_clock_that_is_ahead`, `history_survives_a_checkpoint_on_a_clock_that_is_ahead`, `deleted_tenant_survives_a_sweep_on_a_clock_that_is_ahead`,
`pin_and_history_from_a_clock_that_is_behind_expire_on_time`, `date_of_a_successful_response_sets_the_clock`, and those of `StoreClock`.
The simulated cluster's store now has a clock, and a restarted node starts at the true time instead of that of the test's start.

**Cost.** No request. The store's clock becomes an assumption: with a self-hosted store whose clock is wrong, timestamps are wrong by as much although the nodes' clocks are right.
Two clocks cannot tell which of them is wrong, and the store's is the one that all nodes share. A node whose clock is behind keeps expired data longer by that much.
