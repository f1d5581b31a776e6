# Writes that had waited 25 s in a socket overwrote newer data

**Found by** two model testers who had not written the code. A node that started without the bucket, or was out of file descriptors, overwrote 100 of 100 rows, deleted 10 of 10 tenants
and dropped their fields. So did 32 of 32 large commits whose bodies ended over 3 s after a pause.

**Cause.** A deadline counted from the read of the body's last byte. Only a detected pause of the process moved it back, and only for 3 s. Any other wait in the kernel was invisible.

**Fix.** Each request carries [the earliest time at which it can have arrived](../arrival-times.md), and the deadline counts from that. A starting node does not listen until the bucket has answered.

**Tests.** `tests/test_write_deadlines.py` delays four kinds of write at six stages on real processes, beside a slow upload that must succeed. Both of its tests fail on 0.4.0.
The tests in `lantern-server/src/arrival` cover HTTP/2 and the streams between nodes.

**Also fixed.** A node no longer refuses new commits for 3 s after a long pause, nor for as long as it keeps pausing. `paused_node_is_replaced_and_takes_nothing_back` again allows no error,
and `node_that_keeps_pausing_for_seconds_accepts_a_new_commit` passes.

**Cost.** One `getsockopt` for each connection, and ten `poll` calls a second for each 128 open connections. A change that has waited a second in the sockets of an overloaded node is refused, and so is
a write whose upload has stalled for 20 s. Both errors are retryable.
