# A running commit outlived a pause that stopped the monotonic clock

**Found by** a model tester who had not written the code. Ten patches waited for uncached rows when the only node was paused for 30 s with its monotonic clock stopped. They then overwrote 10 of 10 newer rows.

**Cause.** The wall clock counted only when an attempt started. The attempt then carried a monotonic time, and the sequencer compared only that.

**Fix.** A deadline is on both clocks from the router to the sequencer, and ends when either reaches it. The receiver of a forwarded write derives the wall time from the message's arrival.

**Test.** `running_commit_expires_in_a_pause_that_stops_the_monotonic_clock`, with and without a filter.

**Cost.** A forward step of the wall clock refuses the writes that are in progress and that it moves past their deadlines. The error is retryable.
