# Four pauses of 1.2 s made a node refuse fresh commits

**Found by** a model tester of [the fix for retransmitted commits](retransmitted-commit-overwrote-a-newer-one.md), before its release. Seven commits on one connection got a retryable 503.

**Cause.** Pauses at growing intervals counted as one outage of 20 s, because one retransmission could have fallen into each. But the connection had delivered bytes between them.

**Fix.** An outage ends once the connection has delivered bytes after it, and the node has attended to it for 3 s more.

**Test.** `bytes_between_two_pauses_separate_their_outages`, whose first case is the earlier behavior.
