# A backup overwrote a held copy

**Found by** a model tester of the fixes to backups. A tenant lost rows, its `restore --tenant` was refused, and a backup without `--keep` ran before the purge.
The backup replaced the held copy, and the restore exited 0 without those rows. With `--keep`, the copy stayed, but the restore selected the newer one too.

**Cause.** A [hold](backup-between-purge-and-restore.md) named a tenant but no state, and a backup checked it only for a deletion or a new incarnation.

**Fix.** `cluster/restores` has the position of each held copy. Before a backup replaces that manifest, it stores it as `runs/<name>/held-<position>`, and it keeps its
objects during the hold. Afterwards they are unused objects, which the existing cleanup deletes. Every restore of that name without `--at` into the same database then
[needs `--position`](holds-cannot-know-the-intent.md) if the held and the newest copy differ. If the held copy is gone, the restore fails once and holds the newest. That happens after a
backup of a released build, with another backup of the same database, or if the hold is stored between a run's check and its manifest write.

| Rejected, without being built | Why |
|---|---|
| The backup fails for the live tenant | The restore would give the same state, but an operator who chooses `rollback` would have no backups for a day |
| The hold contains the manifest | A manifest can contain values of rows, which would outlast a purge in the database |
| A generation | It would delay the erasures of all other tenants |
| A second refusal holds the newest copy | A deletion without `purge` is refused again, and that would drop the copy in the middle of the procedure |

**Cost.** One GET for each tenant that a run changes. Rows that the live tenant erases stay in the held copy until the hold ends.

**Tests.** `held_copy_keeps_the_rows_that_the_live_tenant_has_lost` failed before the fix. The tests after it in `backups/holds.rs` cover a killed restore, `--as`, expiry and a lost copy.

## A purge of a damaged tenant before any restore

The next backup without `--keep` deletes the only copy. No rule can prevent that and keep the promise that the next backup copies an erasure. `purge=true` is the only
deletion of a damaged tenant, so an operator who must erase it and one who wants to restore it send the same request and leave the same objects. The backup would have
to delete the copy for one and keep it for the other. A grace period for tombstones at the start of an era would delay the first one's erasure, and would still miss a tenant with a damaged run, which
opens and gets an ordinary tombstone. So the intent has to be recorded first, which is what the refused `restore` does. The documents that advise that purge name this order.
