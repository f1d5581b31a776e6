# After `--adopt`, one damaged tenant froze the whole backup

**Found by** a model tester of the fixes of the log and of backups, on real processes. Each later backup failed only for that tenant, but a restore exited 0 with every tenant at its state from before the adoption.

**Cause.** A regression of [the pending adoption](backup-adoption.md). It ended only with a run in which no tenant failed, and it began even if the ids were equal.

**Fix.** Equal ids need no pending state. Otherwise, a run that has visited every tenant and copied one completes the adoption. Each failed name gets an empty tombstone and
counts as unfinished, so `verify` and `restore` report it, and no restore mixes the databases. The replaced generation stays while it has the last copy of such a name.

Deleting the failed names' manifests was rejected: a delayed DELETE could remove a later one. So was dropping the replaced generation: after a restore, it is the damaged tenant's only backup.

**Cost.** Up to two more GETs for a run, and one for a restore. The replaced database's objects stay until the tenant is repaired or deleted. A released build
restores such a name as a deleted one, and its `backup` removes that generation.

**Tests.** `damaged_tenant_delays_no_other_after_an_adoption_by_the_same_database` and `adoption_ends_without_a_damaged_tenant_and_keeps_its_replaced_copy` failed before the fix.
