# `--adopt` kept the tenants that a truncated catalog lacked

**Found by** a model tester of the fixes of the log and of backups, on real processes. The adoption and the restore exited 0, and the restored database served 1,001 rows of the other database.

**Cause.** A regression: a restore had begun to take its names from the catalog and a listing, while a backup took them from the catalog alone.

**Fix.** A backup visits every name that a restore would find.

**Cost.** One more listing of the backup's tenants for a run.

**Test.** `adoption_removes_a_tenant_that_a_truncated_catalog_lacks` failed before the fix.
