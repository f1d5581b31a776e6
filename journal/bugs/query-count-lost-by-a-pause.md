# A pause erased a tenant's query count

**Found by** a model tester on real processes. A pause of 6 s reset `query_count` from 200 to 0, and three node failures under load lost 47% of it.

**Cause.** The count reached the bucket only with a checkpoint or a release. A tenant with steady queries and no commits has neither, so every takeover lost its whole count.

**Fix.** A count that has been unsaved for 6 minutes gets a manifest write. A tenant with commits checkpoints within 5, so only the others pay: 10 writes an hour each. A node that loses a tenant
but keeps running reports its epoch's count to the next owner. The manifest has the share of the last eight epochs, so a report adds exactly what no manifest had, however often it arrives.

| Rejected | Reason |
|---|---|
| A write every minute | For 3,000 queried tenants it would add about 5% to the bill at 25,000 commits a second, by arithmetic |
| A log record | It takes a position, and makes queries appear in the change feed |
| Routing the report like a client's request | A node that was cut off would start takeovers with it. It goes only to the owner that the manifest names |

**The first fix was incomplete.** A second model tester paused or cut off successive owners on real processes, and got 98 of 146 queries without any crash. An owner kept the reports that it had got in memory,
and passed on only its own epoch. It now reports every share that it has raised. A manifest write for each report would have left a shorter gap, and cost one write for each tenant of a returning node.

That tester also drained a node 1 s after its return, and lost 49 queries, because reports went out only every 5 s. A drain now sends them beside its handovers, for up to 5 s.

**Limits.** A report is dropped after 24 failed attempts, so also while the owner runs release 0.4. That release stores no shares, and a report for an epoch without one is ignored instead of counted twice.

**Tests.** `paused_owner_passes_on_its_queries_exactly_once` and `crash_loses_at_most_the_queries_of_six_minutes`, which counted 3 of 30 and 0 of 20 before.
`paused_owner_passes_on_the_queries_that_earlier_owners_have_reported` counted 13 of 20 with the first fix.
`owner_that_drains_right_after_its_pause_passes_on_its_queries` failed before a drain sent the reports.
