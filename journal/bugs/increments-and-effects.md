# Increments that exceeded the limit on effects

**Found** in the project's own records, and by a model tester who followed up leads. 10,000 increments of one row of 20 kB aborted at the 3,349th. A bulk patch of 800 bytes on 100,000 rows aborts too.

**Cause.** Successive patches of a row were combined only if they had no `increment`, so each increment wrote the whole row.

**Fix.** Increments are combined too. The stored row counts once for each patch that has to read a field from it.

Two charges protect the node, so they stay and the manual now states them. `add` and `remove` parse and compare a whole array, and only this limit bounds that work. A bulk patch grows
each of its rows, which reads, merges and a replay over rows in memory materialize.

**Test.** `increments_of_one_row_in_one_commit_write_it_once` failed before the fix. **Cost.** None.
