# A slow clock that the store shared with most nodes ended pins early

**Found by** a model tester, as a part of [a wider bug](store-shares-a-wrong-clock.md). After the correction of those clocks, a pin had lost their offset from its TTL.

**Cause.** The deadline counted from the time of the majority, although one node had the right time.

**Fix.** It counts from the latest clock that the store accepts, as expiry already waits for the earliest. Records and deletions keep the majority's time,
since clients read those times, and one fast node would make them wrong.

**Test.** `pin_survives_a_slow_clock_that_the_store_shares_with_most_nodes`.

**Cost.** While one node is ahead, new pins last longer by its offset, up to 15 minutes. `expires_at` shows that.
