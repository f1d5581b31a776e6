# The stores ignored a drop of their vector field

**Found** by a model tester who had not written the code. After the drop, `add` of an existing LlamaIndex store object saved vectors as plain JSON. A new object's vector searches were empty, and its hybrid searches became text searches. LangChain's `add_texts` saved JSON too.

**Cause.** Additions trusted a cached schema, and searches took a missing declaration for an empty store.

**Fix.** An addition uses the vector fields of the lookup to which its commits are bound. The LlamaIndex stores declare a missing field again, and LangChain's store raises `ValueError`.
A search without the field raises `ValueError` if a node matches its filters. Each vector search also checks its cached schema against a lookup, since the field may have been declared again with another metric.

**Tests.** `test_vectors_are_not_stored_as_json_after_a_drop_of_their_field`, `test_search_without_the_vector_field_is_an_error` and `test_scores_follow_a_field_that_was_declared_again` failed before the fix.

**Cost.** A vector search takes one more request, which the owner answers from memory. A LlamaIndex store whose nodes have no embeddings needs the mode `text_search` instead of `hybrid`.
