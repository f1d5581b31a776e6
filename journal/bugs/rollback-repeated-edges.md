# The change of a rollback had more edges than the tenant

**Found by** a model tester who had not written the code, in a browser. The rollback of a deletion of rows with 28 edges showed "45 edges upserted".

**Cause.** The feed undoes a row's deletion once for its outgoing and once for its incoming edges. So it deleted and put an edge between two deleted rows twice. A replica was right, but every count was too high.

**Fix.** Only the last selector that covers an edge puts it. That takes six lookups for each edge, and no memory.

**Test.** `test_rollback_counts_each_restored_edge_once`.
