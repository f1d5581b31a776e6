# A short clock jump froze the times of a history

**Found by** a model tester of the core. The owner's clock was 10 minutes ahead during one commit. Afterwards a read with `at_time`, and a restore by that
time, succeeded with 1 of 51 rows. With an offset of a year the store rejected the segment, but it was resent with its timestamp once the clock was right.

**Cause.** Timestamps never descend and are durable, so all records get the future time until the clock reaches it.

**Fix, in part.** Reads, restores and copies refuse a past time with `invalid_request` if the next record is dated more than 2 s ahead of the node's clock.
The error names the last position with a plausible time. Positions and earlier times work as before.

**Test.** `time_before_a_record_with_a_future_timestamp_is_refused` got 1 of 3 rows before the fix.

**Cost.** A second read of one archive, only while the history has a future time. The time of the jump is unknown, so times between the preceding commit and the
jump are refused too. A node whose clock is behind also refuses the times just before a record that is in its future.

**Still open.** Once the clock has passed the wrong timestamp, nothing marks it as wrong, and those times select too old a state again:
`time_after_a_clock_jump_is_exact_or_refused_once_the_offset_has_elapsed` is an expected failure. The feed shows the wrong times, and by the code those records expire late.
A full fix stores the ambiguous interval, which changes the format, or takes the time from the store's `Date` header. Neither was tried, for lack of time.
