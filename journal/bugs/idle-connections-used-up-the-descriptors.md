# Idle connections used up a node's file descriptors

**Found by** a model tester who had not written the code. With 1,100 idle connections against a limit of 1,024, every commit through a peer that needed a new connection got 503, and the owner stayed healthy.

**Cause.** Only memory limited the connections. One that sent nothing was not counted at all.

**Fix.** Accepted connections take at most 11/16 of the limit, in [three steps](../../docs/overload.md#file-descriptors). The last step holds only connections that end within seconds and those of peers,
so the accept queue keeps moving. Closing the oldest idle connection was the other option; it races with the client's next request, and a reply with `Connection: close` does not.

**Tests.** `descriptor_limit.rs`. On the old code, a new request waited for the test's 90 s, and none was refused.

**Cost.** Under a limit of 1,024, a node serves 576 connections of clients at once.

**Not fixed.** A forwarder still tries no relay when a healthy owner accepts no new connection for another reason, such as a full conntrack table.
