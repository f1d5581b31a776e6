# A restore returned a manifest that a late write had recreated

**Found by** a model developer of the [version records](recreated-manifests.md). A backup lost a manifest, a delayed PUT of an earlier run landed, and a restore silently gave that earlier state.

**Cause.** Nothing else in a backup named a tenant's current state.

**Fix.** Each run stores the counter and the position of its manifests in `versions.json`. For `restore` and `verify`, a manifest below both is lost, until the next run.
The nodes' records do not fit: an adoption lowers epochs, and a repair restarts the counter, also under released builds, which ignore any record.

**Cost.** Up to three GETs and PUTs for a run, and one GET for a restore or a check.

**Tests.** `recreated_manifest_of_a_backup_is_not_restored` failed before the fix. The exact list of keys in
`generation_is_restorable_until_its_retention_ends_and_then_erased` has the new object.
