# `lantern changes` counted a row that one commit created and deleted

**Found by** a model tester of the fix that counts only rows that existed.

**Cause.** Every match of `delete_where` counted as an existing row, also one that the same commit had upserted. The console had the same mistake.

**Fix.** A match proves that only if it is the commit's first write of that id. Other ids are [looked up](slow-changes-after-deletions-by-id.md), at the cost of a past read.

**Test.** `test_row_that_one_commit_creates_and_deletes_does_not_count_as_deleted` failed before the fix.
