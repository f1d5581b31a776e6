# A commit that TCP retransmitted after a host's pause overwrote a newer one

**Found by** a model tester of [arrival times](../arrival-times.md), with a proxy that emulated the retransmission. For the first 3 s after a pause, it was a regression from 0.4.0. Later retransmissions affected 0.4.0 too.

**Cause.** A connection kept the bound from before a pause for 3 s, and a second pause replaced it. But TCP doubles its retransmission timeout, so after a pause of 25 s the bytes can take 25 s more, even from a closed socket.

| Option | Result |
|---|---|
| Count every request from the start of the pause for 3 s, as 0.4.0 did | [Built and reverted](retransmitted-change-looked-new.md). A node refuses new commits, and later retransmissions still pass |
| Tell a host's pause from that of a process, by counting the keep-alive probes of a loopback socket | Not built. It would only restore those 3 s |
| A deadline from the client, on the owner's clock | Not built. It alone would cover proxies and partitions, but it changes three SDKs, needs a round trip after each takeover, and helps no other client |
| **Close the connections that were open during a long pause** | Chosen |

**Fix.** Consecutive pauses form one interruption. Once that spans 10 s, a client's connection keeps its bound for good, and the listener closes it after the requests in progress. No time has to be estimated.
A node that keeps pausing still accepts commits, on new connections.

**A wrong guess.** I had listed new connections as part of the bug, because a paused host acknowledges no SYN either. But a client sends its request only after the handshake, which needs a running host, and a client that has
closed its socket completes no handshake. So the request is sent after the pause, by a client that is still waiting for it. The tester's case needed the proxy, which accepts the request itself and then connects.
No release counts the time in a proxy. 0.4.0 refused such a commit only if it happened to arrive within 3 s of a pause, and this release accepts it.

**Tests.** Both cases of `test_commit_that_is_retransmitted_after_a_host_pause_does_nothing` got 200 before the fix. `client_connection_keeps_its_bound_after_a_long_pause_or_consecutive_ones` checks the bounds.
They replace two expected failures in the simulation, which has no connections, and so delivered an old request as a proxy does. `bound_outlasts_an_unattended_period_by_3_seconds` now has a pause below 10 s.

**Cost.** Clients reconnect after a pause, or a forward step of the wall clock, of 10 s. A commit that races the closing gets a connection error, which the SDKs retry.
