# A damaged predecessor stopped the erasure of the name's later tenant

**Found by** a model tester of the core. With the history object of a name's earlier tenant lost, the run of the later, deleted tenant remained after 990 s.

**Cause.** Only that object said which objects the predecessor needs, so the collection deleted none.

**Fix.** From write version 4, its key has the highest epoch of those objects. If it is unreadable, both collections keep everything up to that epoch, so a repair still works.
The later tenant's incarnation is no such bound: a predecessor that was separated after an upgrade has archives and pages in later epochs.
For an older key, the bound is the epoch that wrote it. The later tenant's objects up to the bound stay until the predecessor is repaired, purged or expired.

**Test.** `deleted_tenant_is_erased_although_its_predecessor_is_damaged`, `predecessor_can_be_repaired_after_the_erasure_of_its_successor`.

**Cost.** Reusing a name reads the index pages of the old history.
