# `lantern changes --since` omitted the changes at its time

**Found by** a model tester of the clients, which passed the time that the command had printed for a change.

**Cause.** A time selects the last position of its millisecond, and the search starts after that position.

**Fix.** The command resolves the millisecond before. **Test.** `test_time_range_includes_both_bounds`. **Cost.** None.
