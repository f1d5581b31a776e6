# A LlamaIndex store replaced the rows of another store

**Found** by a model tester who had not written the code. After a `VectorStoreIndex` and a `PropertyGraphIndex` were built from the same nodes in one tenant, the first had 0 of 10 nodes. An extracted entity `1953` replaced an unrelated row with that id.

**Cause.** Each store upserted whole rows by id, and hid the rows of others from its reads, so LlamaIndex took their ids for unused. LangChain's store replaced and deleted such rows too, and its `delete_all` deleted LlamaIndex's nodes.

**Fix.** Every commit of a store tests the store's [owner filter](../store-ownership.md). An id of another row raises `ValueError`.

**Tests.** `test_row_that_is_written_right_before_the_commit_is_not_replaced` and `test_stores_in_one_tenant_equal_their_references` failed before the fix.
`test_delete_with_a_filter_keeps_the_documents_of_another_store` read one store's document through the other. It now reads it through its own store, and also checks the row count.

**Cost.** Two indexes of the same nodes need two tenants, and a large `add` takes twice as long.
