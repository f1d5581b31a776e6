# A drop of a vector field moved documents to another LangChain store

**Found** by a model tester who had not written the code. After a drop of its own field, a store ignored its documents with a second vector. After a drop of another store's field, it deleted that store's documents.

**Cause.** The store inferred its rows from the vectors that they had at that time.

**Fix.** Each row [names its store](../store-ownership.md#two-langchain-stores).

**Tests.** `test_langchain_store_keeps_its_documents_after_a_drop_of_its_vector_field` and `test_langchain_deletion_keeps_the_documents_of_another_store` failed before the fix.

**Rows of 0.4.0.** Nothing in them names the store after a drop, and a deletion by filter still took them for its own. To keep them would undo [an earlier fix](langchain-delete-kept-rows-without-vector.md), so that deletion now raises `ValueError`
and changes nothing. A tenant that has never dropped a field has no such row. It gets the error only after a change of its settings or a pending declaration, which a lookup cannot tell from a drop. The third case of the second test deleted the other store's document before this.

**Cost.** Each row has one more field.
