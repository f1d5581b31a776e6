# A restore stored a tenant that the cluster could not read

**Found by** a model tester of the operator's tools. A tenant with analyzer version 4 was restored among nodes of `4e462dd`. Its queries and its purge got `newer_format`.

**Cause.** The restore never read the target's write version.

**Fix.** It compares that with the lowest version in which the snapshot can be encoded, before it advises a purge or writes the tenant.

**Test.** `restore_refuses_a_copy_above_the_write_version_of_its_target` failed before the fix.
