# The history of a restored tenant was unreadable

**Found by** a model tester of the operator's tools, on real processes. After the restore of a backup that had [overlapped an indexing](restored-empty-vector-index.md),
reads of positions that `GET /history` listed returned 503, "some runs lack the index of a declared field", also after the rewrite had ended.

**Cause.** The restore made the state with the unindexed runs the history's first root, from which all positions up to the next root replay.

**Fix.** The restore rewrites those runs before it stores the state. So no root and no pin has them, and the first queries are not refused either.

**Cost.** For such a tenant, `lantern restore` does the merge that its owner did before, one run at a time.

**Test.** `restored_history_is_readable_after_a_backup_during_indexing` failed before the fix.
