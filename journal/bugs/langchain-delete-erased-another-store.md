# LangChain's `delete` with a filter erased another store's documents

**Found** by a model tester of the clients. Two stores shared a tenant, and differed only in `vector_field`. A deletion by source in one also removed all 5 documents of the other. `4e462dd` kept them.

**Cause.** A regression of [deleting matches without a vector](langchain-delete-kept-rows-without-vector.md), which dropped the condition on the vector field.

**Fix.** A match must have this store's vector, or none of the tenant's other vector fields, including those that are still being indexed.

**Tests.** `test_delete_with_a_filter_keeps_the_documents_of_another_store` failed before the fix, and the tester's script passes.
`test_delete_with_a_filter_removes_documents_without_a_vector` required this bug, since its rows had another store's vector. They now have none, and its assertions are unchanged.

**Cost.** One more request for each deletion by filter. As in `4e462dd`, the text side of a hybrid search finds the other store's documents if both share a text field.
