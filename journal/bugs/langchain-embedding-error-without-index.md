# An error of the embedding hid the saved batches of `add_texts`

**Found** by a model tester of the clients. After a rate limit of the embedding service, the retry stored 700 documents as 1,200 rows.

**Cause.** Only the error of a commit named the index from which to add them again.

**Fix.** Every error of the loop does.

**Test.** `test_error_of_the_embedding_names_the_first_unsaved_document` failed before the fix.

**Cost.** None.
