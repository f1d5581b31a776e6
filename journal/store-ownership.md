# One set of rules for the LangChain and LlamaIndex stores

Model testers showed that the LlamaIndex stores replaced other rows, and repeated three bugs that LangChain's store had already had. Each adapter had its own code for ids, schemas and deletions.
`_store_rows.py` and `_store_schema.py` now have those rules once. The LlamaIndex stores' format is unchanged, which a fixture of 0.4.0 checks.

## Ids

| Option | Result |
|---|---|
| A prefix for each store's ids | Two indexes of the same nodes could share a tenant. But the rows of 0.4.0 would need a second lookup forever, and edges to a document's id would break |
| Read the ids first, and refuse | A row that is written between the read and the commit is lost, and a token with only `write` stops working |
| The same with version preconditions | Two writers of one document abort each other, and it needs `read` too |
| **Test an owner filter in the commit** | Chosen. `delete_where(foreign rows among the ids, max_rows=0)` deletes nothing, and a match aborts the commit |

The guard must be a commit's first operation, so the LlamaIndex stores no longer use `load`, and send their commits of 4 MiB one at a time.

Edges have no owner, because the manual promises that every edge is a relation. The exception is that a deletion by id or properties keeps an edge of another row that the store has not written.
Otherwise `delete_llama_nodes(ref_doc_ids=["paper"])` would now remove the citations of an unrelated row `paper`.

## Two LangChain stores

The first version inferred a row's store from the vector fields that the row had, and a model tester [broke that in both directions](bugs/langchain-owner-changed-with-a-drop.md) with a drop of a field.

| Option | Result |
|---|---|
| The text field alone decides | One store's deletion by filter erases the other's documents, which 0.4.0 had fixed |
| A row needs the store's vector | After a drop, the store can neither delete nor embed again its own documents |
| Only a field that names the store decides | A store over a second vector that was patched into the rows finds nothing, and 0.4.0's rows have no such field |
| **That field, or its absence, or the store's vector** | Chosen. The filter is a constant, and needs no schema |

Rows without the field behave as in 0.4.0. That includes its guard of a deletion by filter, which is the one remaining use of the other vector fields.
Without the guard, an upgrade would make one store delete the existing documents of another.

## Filters

The first plan was to make every condition exact with `$elemMatch`, which is the only operator that tells a list from a scalar. The node defers it only in a top-level conjunction.
So `category != "x"` would have read every row of that category.

To adopt LlamaIndex's whole-value comparison silently was also wrong: after an upgrade, `delete_nodes(tags != "keep")` would delete the nodes with `["keep"]`, which 0.4.0 kept. Where the two readings differ, the store
therefore raises an error. It checks all rows that a call would return or delete, and ten matches of each key. If a key has both scalars and lists, that sample can miss a list. The node is then left out, so it is neither exposed nor deleted.
An exact check with `$elemMatch` took 430 to 650 ms for 100,000 matches, beside 3 ms for the search, so the sample stayed at first. A negated condition [now pays for the exact check](bugs/llama-index-inequality-omitted-a-restored-list.md).
Several keys in the graph store's `properties` are an error for the same reason: 0.4.0 required all of them, and LlamaIndex requires one.

`SimplePropertyGraphStore.delete` is no reference. It removes both ends of each triplet, and every node if it gets neither `ids` nor `properties`. The random test uses that store's selection, and applies the deletion itself.

## Cost

These are medians from one run of each SDK, on one node of 0.4.0 with the simulator's standard profile. The node and the client shared two cores of a busy machine. The LangChain tenant had 200,000 rows of 64 dimensions.

| Call | 0.4.0 | Now |
|---|---|---|
| LlamaIndex `add`, 2,048 nodes of 1,536 dimensions | 632 ms | 1,206 ms |
| LlamaIndex `add`, one node | 50 ms | 48 ms |
| LlamaIndex `delete_nodes`, one id | 58 ms | 116 ms |
| LlamaIndex search with `==` | 1.0 ms | 2.3 ms |
| LangChain `add_texts`, 500 documents | 46 ms | 64 ms |
| The same from 8 threads, 5 calls of 100 documents each | 393 ms | 483 ms |
| LangChain search; hybrid search | 3.6 ms; 5.4 ms | 5.7 ms; 7.4 ms |
| LangChain `get_by_ids` | 0.4 ms | 0.8 ms |

The first version read the schema in each LangChain call, to learn the other stores' vector fields. That waits for the bucket: `add_texts` took 92 ms, and `get_by_ids` 47 ms. It now does so only in a deletion by filter.
The LangChain rows of the table were measured before rows named their store.
