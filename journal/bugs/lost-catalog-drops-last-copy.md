# A lost catalog dropped a last copy

**Found by** a model tester of the fixes to backups. A backup lost its object `backup` after a partial adoption. `restore` exited 0 without the unfinished tenant, and the
next backups deleted its last copy. It was a regression of [accepting a lost catalog](damaged-catalog-blocked-a-backup.md).

**Cause.** Only the catalog distinguished the empty tombstone of an unfinished tenant from that of a name which only the replaced database had.

**Fix.** The tombstone decides. The first kind already had epoch 0 and the second epoch 1, so no format changes. A run replaces the first kind even if the source lacks the
name. Backups, restores and `verify` share that test. A generation also stays while it has the last copy of a tenant whose newest manifest is lost.

An earlier attempt counted each empty tombstone that the catalog lacks as unfinished. By reading: it reports the replaced database's other names too, and misses a catalog that is truncated between the two lines of a name.

**Cost.** A run in which a generation expires lists the backup's tenants and reads their manifests two more times.

**Tests.** `last_copy_survives_the_loss_of_the_catalog` failed before the fix; `restore_and_verify_name_only_the_unfinished_tenant_without_its_catalog_entry`,
`unfinished_name_that_the_source_lacks_is_finished_by_the_next_run`.
