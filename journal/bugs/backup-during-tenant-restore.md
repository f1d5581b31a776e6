# A scheduled backup erased the tenant that was being restored

**Found by** a model tester of the operator's tools, on real processes. The operator purged a tenant and ran `restore --tenant`. A backup without `--keep`
ran during the copy, or after the restore had been killed. It exited 0 and deleted the only copy.

**Cause.** The backup took every tombstone for a deletion, also the one with which the restore reserves the name.

**Fix.** A restore into an existing database first records its tenants in `cluster/restores`, with the positions of their tombstones, and removes them
when it has succeeded. A backup fails for a tenant whose tombstone is recorded there, and keeps its old state. That covers `--as` of a deleted tenant,
and tenants that the restore has not reached. A later deletion has another position, so a stale entry delays no erasure.

| Rejected, without being built | Why |
|---|---|
| A mark in the tombstone | Nodes rewrite its state when the reminder of a killed restore is due |
| Keeping the tenant with exit status 0 | After an abandoned restore, the backup would silently keep a deleted tenant for ever |
| Keeping every deleted tenant for a minimum time | That is `--keep`. Without it, the next run must erase what the database has erased |

**Limit.** The time between the deletion and the start of the restore needs [a hold](backup-between-purge-and-restore.md).
Released builds ignore the object.

**Cost.** Three GETs and two PUTs for a restore, and two GETs for each of its tenants. One GET for each deletion that a backup copies. An overlapping backup exits 1.

**Test.** `backup_keeps_a_deleted_tenant_until_its_restore_has_finished` failed before the fix.
