# A flipped bit in a backup's catalog invents a tenant (open)

**Found by** a model tester of the operator's tools. `lab` became `lac`. Backups exited 1, and nodes refused the restored database until `cluster/id` was deleted. No data was lost.

**Cause.** The catalog has no checksum, and a name without a manifest counts as a lost tenant.

**Not fixed, and no fix was built.** Ignoring a name without objects would hide the loss of a whole tenant. `versions.json` cannot decide, since released builds add tenants without it.
They also reject a checksum line, and would leave a checksum in another object stale.

**Test.** `changed_name_in_the_catalog_fails_no_restore` is an expected failure.
