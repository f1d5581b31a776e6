# A deletion by `$reachable` kept the matches after the first 10,000

**Found by** a model tester who had not written the code. Of 12,001 matches, 2,001 stayed, and the call returned True. Under `$not`, the same mistake deleted rows that had not matched.

**Cause.** Each commit of 10,000 ids tests the filter again, so that it keeps a document that has changed meanwhile. An earlier commit had deleted the path to the later rows.

**Fix.** Before the first of several commits, `StoreWriter.delete_rows` replaces each `$reachable` with the ids that it matches. The conditions on the row itself are still tested in the commit.

**Test.** Three of the four cases of `test_deletion_in_several_commits_does_not_change_its_own_traversal` failed before the fix.

**Cost.** Such a deletion takes one more query for each commit and traversal, and so needs `read`.
