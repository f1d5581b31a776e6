# A short clock jump froze the times of a history

**Found by** a model tester of the core. The owner's clock was 10 minutes ahead during one commit. Afterwards a read with `at_time`, and a restore by that
time, succeeded with 1 of 51 rows. With an offset of a year the store rejected the segment, but it was resent with its timestamp once the clock was right.

**Cause.** Timestamps never descend and are durable, so all records got the future time until the clock reached it.

**First fix.** Reads, restores and copies refuse a past time with `invalid_request` if the next record is dated more than 2 s in the future.
That costs a second read of one archive. But once the clock had passed the wrong timestamp, nothing marked it as wrong.

**Fix.** Timestamps come from the [store's clock](fast-clock-ends-pins.md), so the jump never reaches a record. Storing the ambiguous interval was rejected:
an owner whose clock is behind would mark correct times as ambiguous for good. The refusal stays for the records of earlier releases.

**Tests.** `time_after_a_clock_jump_is_exact_or_refused_once_the_offset_has_elapsed`. `time_before_a_record_with_a_future_timestamp_is_refused` keeps its assertions,
but now runs on a store without a `Date` header, since it could no longer write a future timestamp otherwise.
