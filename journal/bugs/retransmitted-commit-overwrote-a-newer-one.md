# A commit that TCP retransmitted after a host's pause overwrote a newer one

**Found by** a model tester of [arrival times](../arrival-times.md), with a proxy that emulated the retransmission. For the first 3 s after a pause, it was a regression from 0.4.0. Later retransmissions affected 0.4.0 too.

**Cause.** A connection kept the bound from before a pause for 3 s, and a second pause replaced it. But TCP doubles its retransmission timeout, so after a pause of 25 s the bytes can take 25 s more, even from a closed socket.

| Option | Result |
|---|---|
| Count every request from the start of the pause for 3 s, as 0.4.0 did | [Built and reverted](retransmitted-change-looked-new.md). A node refuses new commits, and later retransmissions still pass |
| Tell a host's pause from that of a process, by counting the keep-alive probes of a loopback socket | Not built. It would only restore those 3 s |
| A deadline from the client, on the owner's clock | Not built. It alone would cover proxies and partitions, but it changes three SDKs, needs a round trip after each takeover, and helps no other client |
| **Close the connections that were open during a long pause** | Chosen |

**Fix.** Consecutive pauses form one outage, unless a retransmission must fall between them. Once that spans 10 s, a client's connection keeps its bound for good, and the listener closes it after the requests in progress.
A node that keeps pausing still accepts commits, on new connections.

**Two wrong guesses.** I first argued that new connections need nothing, because a client sends only after the handshake, which needs a running host. A model tester disproved that with real packet loss:
the client's half of the handshake ends first, so its retransmitted request can complete the host's half after the pause. A connection whose handshake was delayed now counts from the start of the outage.
I also joined only pauses that were under 3 s apart, and two of 9 s with a gap of 3.3 s passed. The gap may now be as long as the outage so far, which is how TCP backs off.

A request that a proxy holds, or that a partition delays, is still invisible to a node, as in every release. 0.4.0 refused one only if it happened to arrive within 3 s of a pause, and this release accepts it.

**Tests.** Both cases of `test_commit_that_is_retransmitted_after_a_host_pause_does_nothing` got 200 before the fix. `client_connection_keeps_its_bound_after_a_long_pause_or_consecutive_ones` checks the bounds,
and `test_commit_whose_handshake_spans_a_host_pause_does_nothing` covers the new connection.
They replace two expected failures in the simulation, which has no connections, and so delivered an old request as a proxy does. `bound_outlasts_an_unattended_period_by_3_seconds` now has a pause below 10 s.

**Cost.** Clients reconnect after a pause, or a forward step of the wall clock, of 10 s. A commit that races the closing gets a connection error, which the SDKs retry.
