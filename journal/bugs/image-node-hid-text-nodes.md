# One image node hid all text nodes from `as_retriever()`

**Found** by a model tester who had not written the code. After an `ImageNode` or `IndexNode` was inserted, the retriever returned 1 of 3 nodes.

**Cause.** `as_retriever()` passes the ids that the index has recorded as `node_ids`. Over a store that keeps the text, LlamaIndex records only those two kinds of nodes.

**Fix.** The store cannot tell that list from a caller's restriction, and to ignore a restriction would expose nodes. So a query with a text raises `ValueError` if `node_ids` names no stored text node
although one matches its filters. The message names `VectorIndexRetriever(index)`, which passes no ids.

**Test.** `test_image_or_index_node_does_not_hide_text_nodes_silently` failed before the fix. The tester's script accepted no error. A copy of it accepts this one if the named remedy returns all nodes, and fails on the old store.

**Cost.** `as_retriever()` does not work on such an index. A retriever whose own `node_ids` are all images or all deleted gets the error too.
