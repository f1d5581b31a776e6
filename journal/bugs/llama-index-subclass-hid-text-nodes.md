# A subclass of `IndexNode`, or a reused id, hid all text nodes from a retriever

**Found** by a model tester who had not written the code. `as_retriever()` returned only that node. So it did after a text node had taken the id of an image node.

**Cause.** The store recognized the ids that an index records by two class names in the present rows. An index keeps such an id after its row is deleted or replaced.

**Fix.** The store also takes the names of all subclasses that the process has defined. For a reused id it asks the index, which it finds through the retriever on the call stack.
It raises the error if that index has recorded all of `node_ids` for image or index nodes, and they hide a text node.

| Option for a reused id | Result |
|---|---|
| The store object remembers the ids that it has added | The first fix, now removed. A new store object had the wrong answer again |
| A text row notes that it has replaced an image row | Not built. Each `add` would need a read, and a deletion in between leaves no row to read |
| Store the id of each deleted image node | Not built. It breaks the promise of erasure |
| Ignore the ids | Not built. A caller's restriction to the same ids would expose nodes |
| A span handler of LlamaIndex's instrumentation, which receives the retriever | Not built. It would run for each span of the process, also those of other stores |
| **Read the index of the calling retriever** | Chosen. It stores nothing, and covers the rows of earlier releases |

**A wrong guess.** This entry once called the case impossible, because `as_retriever()` and a restricted retriever make the same calls to the store. That holds for the arguments, but the caller has the index.

**Tests.** `test_subclass_or_reused_id_does_not_hide_text_nodes_silently` was an expected failure for a new store object. It failed before the fix, as did
`test_reused_id_of_a_deleted_image_does_not_hide_text_nodes_silently`, which loads a persisted index and also uses `aretrieve`. `test_index_that_records_its_text_nodes_can_be_restricted_to_one` guards against a false error.

**Regressions of the first version,** which a model tester found. It read the variables of every frame, which kept them alive and changed a caller's `locals()`. It passed the index to `query` as an argument, which a subclass may not accept.
It now reads only the retriever's own frame, and uses a context variable. Two more tests failed before that.

**Still open.** If the program also adds the text node to the document store, the index looks like one that was built with `store_nodes_override`, which LlamaIndex does not persist.
I tried to ignore the document store. The next tester then got a false error for every such index after a reload, so that was undone, with two tests that failed on it. `test_reused_id_in_the_document_store_does_not_hide_text_nodes_silently` is an expected failure.

**Cost.** A retriever that its caller restricts to such ids gets the error too. The store reads the private attributes `_index` and `_store_nodes_override`, so these tests must pass before the range of LlamaIndex's versions grows.
A wrapper that calls the store in another thread hides the retriever, and leaves only the check of the rows.
