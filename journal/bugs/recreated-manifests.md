# A late write recreated a lost manifest on MinIO

**Found by** a model tester who reviewed the S3 client.

**How it showed.** A crashed owner's checkpoint was delayed. Its successor committed and released the tenant, the manifest was deleted, and then the
checkpoint landed. A read returned position 1, without the acknowledged commit 2. `check-store` passed that store.

**Cause.** MinIO 2025-01-20 ignores `If-Match` if the key is missing. The manifest is the only object that says which state is current, so nothing contradicted the old one.

**Options.**

| Option | Why not |
|---|---|
| Refuse such a store | Existing databases must open |
| Read before or after the write | The writer is dead when its request lands |
| Compare the manifest with listed runs or with the trim | An old manifest and a lagging listing agree, and orphaned runs look like later ones |
| Order manifests by epoch | A late claim has a higher epoch than the checkpoints that beat it |

**Fix.** The start-up probe now tests this case. On a store with the defect, `versions/<name>/manifest` records the epoch, counter and nonce of the newest
manifest that a node has used. Writers raise it before they report a win. Readers raise it too, since a collector may act on a manifest whose writer died in between.
A stored manifest below its record is `corruption` for nodes, `verify` and `backup`. It is not replaced, so putting the right version back repairs the tenant.
Older releases ignore the record and let it lag, which rejects nothing, so it needs no write version. `check-store` names the defect and passes.

The protocol's model assumes a store that enforces conditions and loses no manifest. The record only adds a kind of damage, so the model is unchanged.

**The other conditional writes**, by reading:

| Object, if lost and then recreated | Effect |
|---|---|
| Trim | It is too low, as a missing one is, and the stream's stored objects contradict it in the same way |
| Member list, plan | They only choose when and where to try a takeover |
| Copy of the quotas | Older quotas, where the loss alone leaves none |
| Time of the last backup | An older time, so the backup looks overdue |
| A backup's catalog | A restore also lists the manifests |
| A backup's record | It lacks the newest generations, where the loss alone leaves none |
| A backup's manifest | [Fixed later](recreated-manifest-of-a-backup.md) |

A [late creation](late-creation-of-a-lost-manifest.md) can replace a lost manifest on any store.

**Tests.** `simulated/tenants/late_manifest_writes.rs`; three failed before the fix. The simulator has the new fault `ignored_if_match_probability`.

**Cost.** On such a store, one more GET for each manifest read, and a GET and a PUT after each manifest write, all in sequence. On every store, one more GET for each
manifest that `verify` or `backup` reads and for each lookup of an unused name, and a PUT and a GET at start-up.
