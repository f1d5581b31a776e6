# A subclass of `IndexNode` hid all text nodes from a retriever

**Found** by a model tester who had not written the code. `as_retriever()` returned only that node. So it did after a text node had taken the id of an image node.

**Cause.** The store recognized the ids that an index records by two class names in the present rows.

**Fix.** It also takes the names of all subclasses that the process has defined, and the store object remembers the ids of such nodes that it has added.

**Test.** `test_subclass_or_reused_id_does_not_hide_text_nodes_silently` failed before the fix. A reused id with a new store object is an expected failure: the rows and the query then equal those of a caller who restricts the search to that id.

**Why that case has no fix.** Add an image node `b`, delete it, and add a text node `b`. `as_retriever()` then makes the same calls to the store as a retriever that is restricted to `b`, and the two expect different answers.
To ignore the ids would expose nodes. An error for both would need the store to keep the id of every deleted image node for ever, which breaks the promise of erasure. The restriction comes from LlamaIndex's index, and the store answers it exactly.
