# LangChain's generated ids outlive the store object

**Problem.** `add_texts` without `ids` generates them. After an unknown outcome, [only the same store object](bugs/langchain-duplicated-batch.md) reused them.
A retry of `from_texts` always has a new object, and stored the batch twice.

| Option | Verdict |
|---|---|
| Derive the id from the content | It needs no state, but merges equal documents that a caller adds on purpose, which loses data |
| Also hash the document's occurrence within the call | A retry from the failed index counts occurrences differently, and two calls still merge |
| Mark each batch in the tenant until its sender acknowledges the reply | Each call needs a query and one more commit, and that commit can be lost in turn |
| Share the ids in the process, by tenant name | A call to another database with that tenant name would consume them. Adding the URL misses a retry through another node |
| **Share the ids in the process, and reuse one if `resolve` shows that its commit took effect in this tenant** | Chosen. It costs one `resolve` for each failed commit that has a document of the call, and nothing without a failure |

**Another process** cannot be served without its caller. Whether the first process lost the reply or received it, the tenant has the same rows and the second process has the
same input. The call is a retry in one case and a new addition in the other. So the error lists the ids in `details["ids"]`, and passing them makes the retry idempotent.

**`delete()`.** LangChain's interface lets `ids=None` delete everything, so a variable that was `None` by mistake emptied the store. That now needs `delete_all=True`.
An empty `filter` counts as none.

## Test changes

The new tests are `test_new_store_object_saves_a_batch_with_an_unknown_outcome_once`, `test_error_lists_the_generated_ids_for_another_process` and
`test_delete_without_a_clear_selection_is_an_error`. `test_delete_selects_documents_by_ids_and_filter` and `test_delete_with_a_filter_removes_documents_without_a_vector` pass `delete_all=True`.
