# A clock that is ahead ends pins and history permanently (open)

**Found by** a model tester of the core. A node whose clock was 10 minutes ahead briefly owned a tenant, and a pin of 300 s answered 410 after a few seconds, also
on the next owner. The tester inferred the same for the history, and a test confirmed it.

**Cause.** `get_unexpired_pins` and `remove_expired` trust the local wall clock, and the next manifest makes their result durable.

**Not fixed.** Expiry needs a second source of time, such as the `Date` header of the member list's poll. That changes every user of the wall clock, and was not
tried, for lack of time to test it.

**Tests.** `pin_survives_a_checkpoint_on_a_clock_that_is_ahead` and `history_survives_a_checkpoint_on_a_clock_that_is_ahead` are expected failures. Each first passes without the offset.
