# Idle cursors of other tenants outlived a recent one

**Found by** a model tester, and listed as a known issue. While other tenants' cursors held a quarter of the memory limit, a tenant's new cursor ended its earlier ones.

**Cause.** Above the node's limit, a tenant evicted only its own cursors.

**Fix.** It evicts through the node's registry, as the ledger does, which weighs idle time by size.

**Cost.** Above that limit, an idle scan can end before its ten minutes.

**Test.** `idle_cursors_of_other_tenants_expire_before_a_recent_one`, which was an expected failure.
