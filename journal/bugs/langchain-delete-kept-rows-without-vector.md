# LangChain's `delete` with a filter kept matching documents

**Found** by a model tester of the clients. It returned `True`, and a hybrid search with that filter still found a document without a vector.

**Cause.** The scan for ids required the vector field.

**Fix.** With a filter, it requires only the text field. Without one it still requires both, so that it erases no rows of another store that shares the text field.

**Test.** `test_delete_with_a_filter_removes_documents_without_a_vector` failed before the fix.

**Cost.** At first it [erased another store's documents](langchain-delete-erased-another-store.md).
