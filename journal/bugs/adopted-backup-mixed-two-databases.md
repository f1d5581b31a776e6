# A restore mixed two databases after an adoption

**Found by** a model tester who had not written the code, on real processes, in two ways. A scheduled run of the old database wrote a manifest during `backup --adopt`,
and that tenant stayed. And `backup` copied a backup whose adoption was unfinished. In both cases `verify` and `restore` exited with 0.

**Cause.** The adoption took every manifest that differed from the replaced generation for the new database's, but nothing stopped a run that had already checked the id. No check refused a backup as a source.

**Fix.** An adoption first rewrites every manifest, which fails those runs' conditional writes, and resets the ones that they have already changed. The record says whether that step is complete.
It replaces the separate reset of an abandoned adoption. Resetting every failed tenant instead was rejected, because an interrupted run of the same adoption may have made its only intact copy. A backup is refused as a source.

**Tests.** `run_of_the_replaced_database_leaves_no_tenant_in_the_adopted_backup` and `backup_of_a_backup_is_refused`.

**Cost.** An adoption reads each manifest twice more, and writes it once more.
