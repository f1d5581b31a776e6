# A restore omitted a tenant whose manifest no backup could read

**Found by** a model tester of the operator's tools. A new tenant's manifest was damaged. `backup` exited 1, but `verify` and `restore` of that backup exited 0 without naming the tenant.

**Cause.** A run added a name to the catalog only after it had read the tenant's manifest.

**Fix.** It adds every listed name, unless the source has neither its manifest nor its objects. A failed name from `--tenant` stays out: it may be mistyped, and would then fail every later run.

**Test.** `new_tenant_with_a_damaged_manifest_is_unfinished_until_its_deletion`. The tester's script failed before the fix.

**An open regression.** A model tester of the fix copied a manifest to an unused name during one run, and deleted it. That name stays unfinished until a run with `--adopt`.
A damaged tenant that the source then loses leaves the same objects, and its silent omission was worse, so the fix stays. Expected failure: `backup_succeeds_after_a_stray_manifest_is_deleted`.
