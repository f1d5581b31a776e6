# The last segments of an idle stream were lost without an error (partly open)

**Found by** a model tester of the operator's tools, who tried the manual's caveats. After 10 commits and 15 idle seconds, the node was killed and its last two segments were deleted.
The next node served 8 rows with status 200, and `verify` exited 0. Two commits later, `backup` took the tenant for unchanged.

**Cause.** The [end record](../end-record.md) was raised only when it lagged by 16 slots, so up to 15 segments had no evidence for any length of time.

**Fix.** It is also raised once it has lagged for 10 s.

**Test.** `loss_of_the_last_segment_of_an_idle_stream_is_found` failed before the fix.
`lone_commit_is_sent_at_once_and_an_idle_stream_sends_nothing` now requires exactly that one PUT, and then no request for an hour. `sparse_queries_on_a_quiet_node_keep_the_read_lease` also counts it.

**Cost.** By the code, at most one more PUT every 10 s for a stream that stores fewer than 16 segments in that time, and none while it is idle. No commit waits for it.

**Open.** A crash within those 10 s, with the loss of the newest segments, leaves exactly the objects of a crash before their upload. No reader can tell the two apart.
Waiting for the record would add a round trip to every commit, and only move the case to the loss of both newest writes.
Expected failure: `loss_of_a_segment_that_was_acknowledged_just_before_a_crash_is_found`.
