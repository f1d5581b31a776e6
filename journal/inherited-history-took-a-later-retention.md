# A deleted tenant was kept for the retention of its name's next tenant

**Found by** a model tester of the operator's tools. On `f51facf`, a tenant with a retention of 40 s was deleted, and its name reused with a day. After the upgrade, its row was still stored after 990 s.

**Cause.** That build records no deadline for the inherited history, so the separation took the retention of the shared one.

**Fix.** It takes the retention from the archived schema at the recreation, if that is shorter. Before write version 3 nothing is separated early, so the erasure can wait for the end of the upgrade.

**Test.** `longer_retention_on_an_old_owner_does_not_extend_that_of_the_earlier_tenant`.

**Open.** The tester's script still fails: the copy is now refused, but the row was stored until that request. Its tenant is idle, and the deletion's reminder is due during the upgrade, so nothing opens it afterwards.
There was no time for a fix. Expected failure: `inherited_history_of_an_idle_tenant_is_erased_after_its_own_retention`.
