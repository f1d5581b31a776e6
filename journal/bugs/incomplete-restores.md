# A restore succeeded without all tenants

**Found by** a model tester of the operator's tools, on real processes.

| Trigger | Result, with exit status 0 |
|---|---|
| A node starts during the restore, and a client creates a tenant | That tenant has 0 of 20 rows. After a killed restore, the node's start also made the rerun fail |
| A second restore with `--at` into the same prefix | The first one's state |
| A prefix whose deletion stopped before `tenants/` | Nothing is restored, and nodes answer `corruption` |
| A truncated catalog | 2 of 4 tenants, and `verify` passes |
| `--tenant` into an empty prefix | No node starts |

**Cause.** A restore recorded neither what it restored nor that it had ended, and took every live manifest for its own earlier work.
It read the tenants' names from the catalog alone, which has no checksum.

**Fix.** A restore into a prefix without a database creates `cluster/id` with a placeholder that names its command, and replaces it
after the last tenant. Nodes, `verify` and `backup` refuse the placeholder. Only the same command takes it over, and then writes every
manifest again, because the backup may have advanced. It keeps the objects of finished tenants. The tenants are those of the catalog
and of a listing together, and `verify` reports a manifest that the catalog lacks. A missing `backup.json` made the next backup delete
all generations; it now fails the backup and `verify`.

| Rejected, without being built | Why |
|---|---|
| A marker of its own | A node and a restore that start together could both win, or both lose. One conditional PUT decides |
| Deleting the marker at the end | A delayed copy of its PUT would bring it back |
| Refusing a rerun after the backup has advanced | A restore that outlasts the schedule's interval would never finish |
| A checksum in the catalog and in `backup.json` | Released builds reject any other line or field, so a rollback would stop the backups |

**Cost.** About ten requests and two listings for a restore. A rerun writes three manifests for each finished tenant, and reads one byte of each of its
objects. One tenant that cannot be restored keeps nodes from starting until the operator deletes `cluster/id`. Nodes of released builds
still start on the placeholder; the restore then fails. `backup.json` still has no checksum, so a changed digit of its retention goes unnoticed.

**Tests.** `history/backups/completeness.rs` of the simulated node tests. Each was seen to fail without the fix, except the one of a simultaneous start.
