# `mark_documents` with a filter took another store's documents

**Found by** a model tester, before the release, with two LangChain stores that the SDK of 0.4.0 had filled in one tenant.

A deletion by a filter matched a row of the other store, and its error named `mark_documents`. That call with the same filter, or with `{}`, marked every unmarked row that matched,
including those with only the other store's vector. The next deletion, also `delete_all=True`, removed them. Release 0.4.1 had kept such rows.

**Rule now.** A store marks only rows that have its vector or no vector at all. A row with only an unrelated vector therefore stays unmarked, and is deleted by its id.

**Test.** `test_marking_takes_no_document_that_has_only_the_vector_of_another_store`, which failed before the change.
