# The slow-query log wrote 19 lines in a second

The manual allows 10. A review of its promises counted 19.

**Cause.** The log used the quotas' limiter, which allows a burst of one second on top of its rate.

**Fix.** The node keeps the times of the last second's lines, and logs only while there are fewer than 10. There is no cost.

**Test.** `slow_query_log_has_10_lines_in_each_second` counted 19 before.
