# A restore dropped the quotas of deleted names

**Found by** a model tester of the operator's tools: a name that was deleted before the backup, and created after the restore, had no quotas.

**Cause.** A tombstone's state holds the quotas, and both the backup and the restore wrote an empty one.

**Fix.** Both keep that state, without any history. The next run adds it to an existing backup. The `quotas/` objects need no copy, since an
owner writes them after it opens a tenant.

**Cost.** One more PUT for each such name. Released builds ignore the state.

**Test.** `deleted_name_keeps_its_quotas_through_a_restore` failed before the fix.
