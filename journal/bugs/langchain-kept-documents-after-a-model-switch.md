# After a model switch, LangChain's `delete` returned True and kept the documents

**Found by** a model tester who had not written the code. Release 0.4.0 did not have this bug.

**Symptom.** After a drop of `embedding`, a store with `vector_field="embedding_2"` could neither replace nor delete the documents.

**Cause.** Their `_langchain_store` still named the dropped field, so they belonged to a store that no longer existed.

**Fix.** A call that names the id of such a row replaces or deletes it, unless the row has another declared vector. A deletion without ids still keeps it, because the new store may be unrelated to the old one.
My first version took the declared fields from the lookup, which omits pending ones, and an existing test caught that. The store now reads the schema, [in each call](langchain-replaced-a-document-of-a-new-store.md).

**Test.** `test_langchain_store_with_a_new_vector_field_takes_over_documents_by_id` failed before the fix.

**Cost.** Between a drop and the next declaration of that field, another store with the same text field can take over a document by its id. A token without `read` cannot take over any.
