# A damaged predecessor stops the erasure of the name's later tenant (open)

**Found by** a model tester of the core. With the history object of a name's earlier tenant lost, the run of the later, deleted tenant remained after 990 s.

**Cause.** Only that object says which objects the predecessor needs, so the collection deletes none until the predecessor expires or an operator purges it.

**Not fixed,** and not tried. Epochs do not separate the two: a predecessor that was separated after an upgrade has archives and pages in the later tenant's epochs.
Deleting those would make repairable damage final. A fix has to record the predecessor's last epoch in the manifest.

**Test.** `deleted_tenant_is_erased_although_its_predecessor_is_damaged` is an expected failure.
