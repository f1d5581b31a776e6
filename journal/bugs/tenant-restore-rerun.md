# A killed restore of several tenants could not be repeated

**Found by** a model tester of the operator's tools, on real processes. The rerun exited 1, and advised purging a tenant that the first run had
restored and that was already serving.

**Cause.** A restore into a running cluster could not tell its own result from any other live tenant.

**Fix.** [`cluster/restores`](backup-during-tenant-restore.md) has the command's hash and each reserved position. A restored schema's generation is the next position,
and survives commits and merges. If both match, the rerun counts the tenant as unchanged. A tenant that a client has created or rolled back meanwhile is still
refused, and so is the repetition of a command that has succeeded.

**Cost.** None beyond that object.

**Tests.** `rerun_keeps_the_tenants_that_a_killed_restore_has_finished` failed before the fix. `rerun_refuses_a_tenant_that_a_client_has_created_meanwhile` guards the refusal.
