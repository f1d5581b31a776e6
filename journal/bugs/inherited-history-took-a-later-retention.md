# A deleted tenant was kept for the retention of its name's next tenant (partly open)

**Found by** a model tester of the operator's tools. On `f51facf`, a tenant with a retention of 40 s was deleted, and its name reused with a day. After the upgrade, its row was still stored after 990 s.

**Cause.** That build records no deadline for the inherited history, so the separation took the retention of the shared one.

**Undone fix.** The separation took the retention from the archived schema at the last recreation, if that was shorter. A model tester of the fix used one name three times, with retentions of a day,
20 s and a day. The first tenant then expired early, which is worse.

**Fix.** The separation splits at every recreation, so each tenant becomes a predecessor with its own retention. If damage hides the earlier ones, they stay together for at least the shared retention.
A tombstone is separated too, by its reminder or by the reuse of its name. A reminder that was due before write version 3 is gone, so the daily sweep stores one for each unseparated history,
and also runs when that version is reached.

**Tests.** `longer_retention_on_an_old_owner_does_not_extend_that_of_the_earlier_tenant` and `inherited_history_of_an_idle_tenant_is_erased_after_its_own_retention` were expected failures.
`each_tenant_of_an_inherited_history_keeps_its_own_retention` has the case that undid the first fix.

**Cost.** One more sweep in an upgrade, which opens once each tenant of `f51facf` that has a history and was ever deleted. Each earlier tenant takes a read of the index of roots, a GET and three PUTs, during which checkpoints wait.

**Regression.** A model tester of this fix recreated a name 168 times, and the separation blocked its pins and deletion for 50 s. It now stores at most eight predecessors, of which the oldest
keeps the remaining tenants for at least the shared retention: `separation_of_many_tenants_stores_few_predecessors_and_keeps_all`.

**Open.** That tester also found that the sweep skips names without runs, and that a restart cancels it. There was no time for a fix. Expected failure: `inherited_history_is_erased_after_a_restart_at_write_version_3`. `f51facf` overwrites the time of a deletion, so the retention counts from the recreation; any earlier guess could erase a restorable tenant. By the code, a predecessor that `4e462dd` has already separated keeps
that build's deadline.
The tenants beyond eight have the expected failure `oldest_of_ten_earlier_tenants_is_erased_after_its_own_retention`.

## The time of the deletion

The deletion stored a reminder for the end of its retention, which stays until it is due. Its key does not tell it from the later tenant's reminders, but the last one of the name up to the old bound is an upper bound too, and usually the exact time.
The separation now takes that, with a minute of margin. It costs one listing of that range of reminders, and none if the name was reused within a minute of its last root.

`retention_of_an_inherited_history_starts_at_its_deletion` now passes, and also reads the tenant shortly before its deadline. [Without the reminder](../remaining-leaks.md), the old bound stays.
