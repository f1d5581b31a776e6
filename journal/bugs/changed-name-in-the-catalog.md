# A flipped bit in a backup's catalog invented a tenant

**Found by** a model tester of the operator's tools. `lab` became `lac`. Backups exited 1, and nodes refused the restored database until `cluster/id` was deleted. No data was lost.

**Cause.** The catalog has no checksum, and a name without a manifest counted as a lost tenant. Released builds reject a checksum line, and would leave a checksum in another object stale.

**Fix.** The same damage removes a name that has a manifest, which no run does. A name is ignored, and removed by the next run, if one changed byte derives it from such names,
and it has no manifest, no object, no entry in `versions.json` and no mark as unfinished. Ignoring every name without objects was rejected, since it would hide the loss of a whole tenant.

**Limit.** A name with several changed bytes still counts as a lost tenant, as does one whose original a released build has added again.

**Cost.** One listing for each run.

**Tests.** `changed_name_in_the_catalog_fails_no_restore` was an expected failure; `backup_repairs_each_flipped_bit_of_the_catalog`, `lost_tenant_is_reported_although_a_truncated_catalog_lacks_a_similar_name`.
