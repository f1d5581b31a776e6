# After a long crash loop, the collection of its streams stalled commits

**Found** by a model tester who had not written the code. After 520 restarts of one node, another tenant's commits took over 20 s and failed, for about a minute. With 0.4.0 they took at most 4.6 s.

**Cause.** Each process leaves an orphaned stream, and a node collected all of its due streams at once. Each collection makes about 90 reads with the priority of the log. Why 0.4.0 bears the same burst better was not traced.

**Fix.** A node collects four streams at a time, the newest first. In the order of the member list, a short-lived process never reached the newest stream, whose collection starts its tenants' checkpoints.
The test's crash loop then got a 503, probably because each takeover read more streams than the one before.

**Test.** `many_orphaned_streams_are_collected_without_a_burst_of_reads` saw 27,216 reads in one second before the fix. Its first version bounded the latency of commits, and passed without the fix, probably because the simulation has no sockets.

**Cost.** A stream whose reads hang or always get 503 holds one of the four for about 30 s. Beside eight such streams, a model tester's intact one was trimmed after 130 s instead of 38.
