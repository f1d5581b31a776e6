# A drain beside nodes at their CPU limit refuses a few queries (open)

**Found by** a model reviewer who had not written the code. The test of a draining reader had been given a fifth node, because four refused queries. Whether four do depends on the seed.

**How it shows.** 64 clients query one tenant on four simulated nodes, and need the CPU time of three. One reader drains, and hands over a quarter of 100 small tenants.

| Variant | Seeds with a refusal | Longest query |
|---|---|---|
| As described | 5 of 20, with 1 or 2 of about 4,600 queries. An earlier build had up to 8 | 574 to 674 ms |
| 200 or 400 small tenants | 1 of 6 each | 589 to 809 ms |
| No small tenants | 0 of 6 | 360 to 400 ms |
| No drain, 400 small tenants | 0 of 5 | 224 to 237 ms |
| Five nodes | 0 of 24 | Not recorded |

I expected more tenants to make every seed fail. They do not. In the four seeds that I traced, every refusal had the gate `cpu`, and came 4.3 to 4.7 s into the drain, in its last second.

**Cause, by reading.** A node with a lasting queue admits as many queries as it has completed in the last 250 ms, and a reader gets at most 24. Three nodes answer under 300 queries a second, so 64 clients
already wait for nearly 250 ms each. A node that also opens the drained tenants completes fewer queries for a moment, which lowers its limit. If the readers are full when the owner's limit falls, the query is refused.
The allowance for bursts does not apply, because it starts only when a queue has been empty. I did not trace which of the three limits falls.

**Not fixed.** I built none of these options.

| Option | Why it is no small fix |
|---|---|
| The owner offers a refused query to all nodes again after 20 ms | Under a real overload, every refusal would be delayed and cost a second round of messages |
| A longer target delay, or more queries for each reader | It raises the latency of every overloaded tenant, and a slightly higher load is refused in the same way |
| A node grants a new burst when a member leaves or a tenant arrives | It is the most promising one. But a rolling restart or a rebalancing would renew it all the time, so it needs a bound and the surge tests |

**Test.** `drain_beside_nodes_at_their_cpu_limit_refuses_no_query_with_any_seed` is expected to fail. It tries up to 40 seeds and stops at the first with a refusal, so a change of timing does not make it pass.
It requires that the same seed has no refusal on five nodes, that every refusal has the gate `cpu`, and that there are at most 20.
