# The search for deletions omitted a large restore

**Found by** a model tester of the operator's tools. A rollback deleted 500 rows and brought 40 MB back. `lantern changes --deletions 100` listed nothing. The console had the same code.

**Cause.** The search sends no `cursor`, so the feed does not describe such a restore, and it counted as one deletion.

**Fix.** A change with an unknown count matches every threshold. Paging through it was rejected: that downloads the whole difference, and a purge can leave a restore that the feed cannot describe at all.

**Cost.** The list can have a large restore that deleted fewer rows.

**Test.** `test_restore_that_is_too_large_to_count_matches_any_deletion_count` covers the command and the console.
