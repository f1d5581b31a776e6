# One tenant's excess commits delay its neighbours' in shared sockets (open, without a test)

**Found by** the measurements in [commits before queries](../commits-before-queries.md). Past the capacity of the I/O threads, commits had a p50 of 0.2 to 1.3 s, and none was refused. I did not repeat them.

**Cause.** A node learns a request's tenant only after it has read and decoded it, and a connection delivers its bytes in order. Tenants share a client's HTTP/2 connection, and the connection that forwards commits between two nodes.
So if one tenant sends more small commits than the I/O threads can read, its neighbours' commits wait behind them, before any fair queue, and can reach their timeout. Refusing the excess hardly helps,
since a refusal costs about three quarters of a commit and comes back as a retry.

**Not fixed.** The backlog has to stay with the sender. Clients and forwarding nodes would need a queue for each tenant and a bound on each tenant's unanswered commits, or separate connections. That changes the SDKs and the peer transport.

**Why it has no expected-failure test.** The symptom is a waiting time that arises in the kernel's socket buffers, from the ratio of the sender's speed to that of the I/O threads. I considered these tests, and built none.

| Test | Why it does not show the bug |
|---|---|
| The simulated cluster | It has no sockets and no HTTP, and its I/O tasks take no time. `set_backlogged_io_thread_count` only reports a backlog, and delays nothing |
| A queue with a fixed read rate in front of a simulated node | The test's own queue would cause the delay, so no change of the product could make it pass |
| One real thread under a load that is counted in rounds, as in `tests/goodput.rs` | Each commit is a task from the start, so none waits unread |
| Stop a real node, write many commits and then a neighbour's to one connection, resume it and compare their order | It is deterministic, but every server must read those bytes in order. It would go on failing after a fix in the senders |
| A real node, an SDK that floods it, and a bound on the neighbour's latency | It shows the bug, but only if the client is faster than the node for long enough. On a loaded machine, the control can exceed the bound and the flood can miss it |

Once the senders have a bound for each tenant, that can be tested deterministically: against a stopped node, count the commits that precede the neighbour's on its connection.
