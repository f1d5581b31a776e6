# An overloaded node served queries, refused commits and kept its tenants

**Found by** runs at full size, and by a model reviewer who had not written the code. A node refused commits while its queries and merges ran, and kept 409 tenants beside idle nodes for 100 s. In a rolling restart, a drain sent 19 tenants to a node
that was already refusing requests.

**Cause and fix.** Queries and merges had fixed shares, handovers competed equally with all other checkpoints, and a drain knew no loads. [The design](../overload-order.md) has the changes.

**Tests.** `node_that_refuses_commits_for_lack_of_cpu_time_gives_queries_a_quarter_of_it`, `excess_commits_of_one_tenant_refuse_no_query_of_another`, both tests of `simulated/overload/relief.rs`, and
`cold_node_with_a_backlog_sheds_tenants_to_idle_nodes_that_are_cold_too`.

Two tests had been lenient. The surge test skipped every seed whose control failed; no seed fails a query now, with or without the surge, so all 40 must pass. The test of a draining reader has four nodes again.
Its load needs three whole nodes, and 5 of 20 seeds still have 1 to 8 refusals among 4,600 queries.

**Cost.** A node that is short of CPU time refuses all queries, `get` included, while the small commits of an ordinary tenant are at risk. A drain starts one round trip later, or 1 s if a member does not answer.
