# A node short of CPU time refused every query

**Found** by reading [the order of overload](../overload-order.md) against the promises. While the commits of several tenants were at risk, the gate `cpu` refused every query of every tenant, also those of a tenant
that used almost nothing. But only a tenant above its share may be refused, and queries keep a quarter of the CPU time under an overload of commits.

**Cause.** `CheckpointPriority::Exclusive` made the gate refuse the whole class. Giving admitted queries no CPU time had made them time out, and a limit between none and their usual share had not been tried.

**Fix.** Queries get the quarter that they already had during a backlog of the I/O threads, and any core that no checkpoint waits for. The gate then works as always, on each tenant's own backlog.

**Cost.** Checkpoints have up to a quarter of the CPU time less in that state. Merges still pause in it, unless a checkpoint waits for one.

**Tests.** `queries_keep_a_quarter_of_the_cores_beside_exclusive_checkpoints`, and `node_that_refuses_commits_for_lack_of_cpu_time_gives_queries_a_quarter_of_it`. The latter replaces a test that required over 90% of
the queries to be refused. It requires none to be refused below the quarter, and 65 to 78% at four times the quarter. The tests that require no refused commit are unchanged.

**Still open.** A model tester overloaded a real node with commits. A light tenant was never refused, where the earlier build refused up to all of its queries. But the class of queries got only 8 to 11% of the process's CPU time on two cores,
and 18 to 22% on four. The probable cause is that the quarter only caps queries: below four cores checkpoints may take every core, and the I/O threads took over half of the time. Virtual time has no competing threads, so no test shows that.
Merges got at most 2%, which `merges_keep_a_fifth_of_the_cores_beside_exclusive_checkpoints` shows as an expected failure.
