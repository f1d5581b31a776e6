# An earlier build's backup deleted the objects of generations

**Found by** a model tester of the operator's tools, on real processes. After a rollback, one `backup` of build `f51facf` exited 0, and `restore --at` then failed with "object is missing".

**Cause.** That build deletes the objects that a tenant's new manifest lacks, and never reads `backup.json`, which alone names the generations.

**Fix.** In a backup with generations, each live manifest has its snapshot state in version 3, whose layout is that of version 2. `f51facf` refuses
such a tenant before it writes anything. A restore encodes the state anew, in the lowest version. A header line in the catalog was not built,
because it would also stop `4e462dd`, which does keep generations.

**Cost.** One GET and one PUT for each unchanged tenant, once. `f51facf` can no longer continue, verify or restore a backup with generations.

**Test.** `manifest_that_shares_objects_with_a_generation_has_snapshot_version_3` failed before the fix.
