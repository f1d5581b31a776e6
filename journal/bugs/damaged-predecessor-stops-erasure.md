# A damaged predecessor stopped the erasure of the name's later tenant

**Found by** a model tester of the core. With the history object of a name's earlier tenant lost, the run of the later, deleted tenant remained after 990 s.

**Cause.** Only that object said which objects the predecessor needs, so the collection deleted none.

**Fix.** Its key has the highest epoch of those objects. If it is unreadable, both collections keep everything up to that epoch, so a repair still works.
The later tenant's incarnation is no such bound: a predecessor that was separated after an upgrade has archives and pages in later epochs.
The first fix wrote such keys only from write version 4, although earlier releases read them as any other. Now every write version does, and an owner stores a predecessor of an earlier release again when it opens the tenant.

**Tests.** `deleted_tenant_is_erased_although_its_predecessor_is_damaged`, `deleted_tenant_is_erased_although_its_predecessor_of_version_3_is_damaged`,
`deleted_tenant_is_erased_although_a_predecessor_of_an_earlier_release_is_damaged` and `predecessor_can_be_repaired_after_the_erasure_of_its_successor`.

**Cost.** Reusing a name reads the index pages of the old history. An old predecessor takes three PUTs once.

## Damage before the upgrade

If an earlier release's predecessor is damaged before this one has opened the tenant, the bound is the epoch that wrote it, and the later tenant's objects of that epoch stayed.

**Fix.** The key does not tell which of them the predecessor needs, but their content does. In the later tenant's epochs, it needs no run, no dead marks, no root that names one, and no archive or page after its own positions.
A history value does not name its type, so one is deleted only if every type as which it decodes agrees. An unreadable object stays.

**Tests.** `deleted_tenant_is_erased_although_its_predecessor_was_damaged_before_the_upgrade` and `separated_predecessor_without_a_last_epoch_can_be_repaired_after_an_erasure`.

**Cost.** While such a predecessor is damaged, a collection reads four bytes of each object of those epochs, and their history values whole.

## After an undelete

**Found by** a model tester of this fix. An undelete raises the incarnation, so the tenant's epochs before the separation counted as the predecessor's, and their objects stayed.

**Fix.** An undelete or a reuse of the name records the replaced incarnation with each such predecessor, in a new last field of the trailer that earlier releases ignore.

**Test.** `undeleted_tenant_is_erased_although_its_predecessor_was_damaged_before_the_upgrade` was an expected failure.

**Cost.** One byte in each manifest.

**Open.** An earlier release's undelete records nothing, and a run does not say which tenant wrote it, so deleting those objects could prevent the repair.
Expected failure: `tenant_that_an_earlier_release_undeleted_is_erased_beside_a_damaged_predecessor`.
