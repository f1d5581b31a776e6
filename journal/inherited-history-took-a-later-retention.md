# A deleted tenant was kept for the retention of its name's next tenant (open)

**Found by** a model tester of the operator's tools. On `f51facf`, a tenant with a retention of 40 s was deleted, and its name reused with a day. After the upgrade, its row was still stored after 990 s.

**Cause.** That build records no deadline for the inherited history, so the separation took the retention of the shared one.

**Undone fix.** The separation took the retention from the archived schema at the last recreation, if that was shorter. A model tester of the fix used one name three times, with retentions of a day,
20 s and a day. The first tenant then expired early, which is worse. A fix needs the deadline of each recreation, and must also open an idle tenant whose reminder was due during the upgrade.

**Tests.** `longer_retention_on_an_old_owner_does_not_extend_that_of_the_earlier_tenant` and `inherited_history_of_an_idle_tenant_is_erased_after_its_own_retention` are expected failures.
