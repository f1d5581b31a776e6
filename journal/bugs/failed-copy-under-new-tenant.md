# A failed copy's objects stayed under a new tenant of that name

**Found by** a model reviewer. A copy lost the race with the first creation of its target. 16 minutes after the source's purge, its row was still under `runs/target/`.

**Cause.** A tenant in epoch 1 skipped the orphan collection. But a copy reserves an unused name with epoch 0, so its objects and the new tenant both have epoch 1.

**Fix.** The collection is skipped only if the tenant also starts at position 0, which shows that it has replaced no reservation.

**Test.** `first_tenant_of_a_name_erases_the_objects_of_a_failed_copy` failed before the fix. **Cost.** Up to two listings after each copy to an unused name, whose tenant stays open until then.

**Later objects.** That listing comes 2 to 3 minutes after the creation, and what the losing copy stored later stayed until the tenant was compacted or reopened.
A running copy keeps storing reminders, so the checkpoint request of a reminder now also starts a collection on the owner. Owners of earlier releases ignore that mark.
Test: `late_object_of_a_failed_copy_is_erased_under_an_open_tenant`. It costs up to two more listings for each reminder.

The set-up of these tests needs a creation that overtakes the copy. It lost that race once a creation stored a version record, so the copy now reads a large row
over a slow link. The assertions are the same.
