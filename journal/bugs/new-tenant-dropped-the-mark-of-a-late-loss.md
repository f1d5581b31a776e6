# Creating a deleted tenant's name again dropped the mark of a late loss

**Found by** a model tester of [the mark on tombstones](late-evidence-missed-deleted-and-copied-tenants.md), before its release. An operator's copy of the earlier tenant then succeeded without an acknowledged row.

**Cause.** The new tenant inherits the history of its name, but starts without the mark.

**Fix.** A creation reports `corruption` while the name has a history and a loss record. A purge frees the name, and so does deleting the record.

**Test.** `name_of_a_marked_deleted_tenant_is_reused_only_after_a_purge` failed before the fix.
