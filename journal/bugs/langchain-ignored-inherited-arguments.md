# The LangChain store ignored some arguments

**Found** by a model tester of the clients. `as_retriever(filter=…)` returned every user's documents. `add_documents(ids=None)` discarded `Document.id`. A dict as `metadatas` stored its key, and the id 0 was replaced.

**Cause.** LangChain's base class drops the first two. The other two were not checked.

**Fix.** `as_retriever` passes its other arguments to each search, which applies or rejects them. `ids=None` equals no `ids`. Metadata and ids of a wrong type raise `TypeError`.

**Test.** `test_filter_of_a_retriever_is_applied`, `test_ids_of_none_keep_those_of_the_documents` and `test_metadata_or_id_of_a_wrong_type_is_an_error` failed before the fix.

**Cost.** None.
