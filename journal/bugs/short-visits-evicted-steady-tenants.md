# Short visits evicted steadily queried tenants

**Found** by a model tester's run with 100,000 idle tenants, in which small, steadily queried ones had a query p50 of 65 ms.

**Cause.** A second query made a tenant worth caching for as long as it was open, and its small index counted as less than the disk tier charges for it.

**Fix.** A tenant whose queries have paused ranks below the others, and each extent counts as its charge. [The design entry](../short-visits.md) has the attempts, and why it was not the read lease.

**Test.** `short_visits_evict_no_rows_of_a_steadily_queried_tenant`.
