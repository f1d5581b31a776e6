# After a restore from a backup, running clients stored vectors as text

**Found by** a model tester of the operator's tools. A vector field was declared after the backup. After the restore, a running
Python client stored 20 of 20 vectors as base64 strings.

**Cause.** A commit names the drop generation for which it encoded its vectors, and is refused if the tenant was restored in a later one.
A restore from a backup started no generation, and even lowered it to the backup's.

**Fix.** The restored tenant starts a restore generation at its first position, which is above every generation of the lost database, and
of an earlier restore. Adding 1 would not do, since clients may hold any later generation. The SDKs of format 3 already handle the refusal.
Earlier ones send every array as base64 and name no generation, so no server can tell their vector in an undeclared field from text.
A `PUT` from an earlier generation declares nothing, so a restore that starts an incarnation now skips the one that a concurrent creation expects.

**Cost.** One refused attempt for each client that sends base64 vectors. Drop generations of restored tenants have 16 digits. No format changes.

**Test.** `restored_tenant_refuses_a_commit_that_was_encoded_for_lost_vector_fields` failed before the fix.
