# A lost catalog drops a last copy

**Found by** a model tester of the fixes to backups. It is a regression: the loss of a catalog used to stop backups and restores.

**Symptom.** A backup loses its object `backup` after a partial adoption.
`restore` exits 0 without the unfinished tenant, and the next backups delete its last copy.

**Cause.** Only the catalog marks a tenant as unfinished, and `read_unfinished_tenants` returns an empty set without it.

**Still open.** No fix was tried. `backup.json` could keep the unfinished names too.

**Test.** `last_copy_survives_the_loss_of_the_catalog` is an expected failure.
