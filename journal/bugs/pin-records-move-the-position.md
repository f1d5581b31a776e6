# The records of many pins ended cursors and used up the pinned positions

**Found by** a model tester of the [fix for forgotten pin calls](forgotten-pin-keys.md), which caused both. After 1,024 pins of a tenant that nobody wrote, each further pin had its own position and run, so the 33rd
concurrent one got `limit_exceeded`. And a cursor from before such a pin expired at the next change of owner.

**Cause.** Each excess record took a position, and both pins and cursors took a new position for a new state.

**Fix.** A record with a past time, as the SDKs send, leaves through the horizon again and takes no position. The others leave 256 at a time. A cursor is served from the present state if no record since its position has had an effect, which also holds after a `resolve` or an aborted commit.
At the limit of positions, a pin joins the newest one under the same condition. Joining below the limit was rejected: a pin would then be below the position that its caller has just seen.

**Tests.** `pins_and_keys_with_a_past_time_take_no_position`, `many_pins_of_an_idle_tenant_reach_no_limit_and_end_no_cursor` and `pin_beyond_the_position_limit_joins_the_newest_only_without_a_later_write`.
The tests of forgotten calls now make 1,400 calls instead of 1,100, so that they still pass a full batch.

**Cost.** Each list has up to 256 more records in the manifest. A [slow client](single-use-pin-with-slow-client-clock.md) can be refused again.
