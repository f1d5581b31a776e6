# A deleted tenant could be copied after its retention

**Found by** a model tester of the history. For some minutes after the retention of a deleted tenant, a copy still returned its rows, and
a copy to its name got `tenant_exists`.

**Cause.** Both looked at what the tombstone stores, which lasts until its reminder is handled, and not at its deadline.

**Fix.** Both use the state without expired histories, as a restore does. A copy may now raise the position of a tombstone that still stores
a history, so an undelete on a node with a slower clock checks that the history ends at that position.

**Test.** `expired_deleted_tenant_is_no_source_and_frees_its_name` failed before the fix. The fix costs no request.
