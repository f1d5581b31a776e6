# LangChain stored a batch twice after an unknown outcome

A model tester of the clients called `add_texts` without `ids`, lost one reply, and added the documents again from the index in the
error's note. The tenant had 1,700 rows for 1,200 documents: the batch was saved, and the second call generated new ids.

The store now keeps the documents and ids of such a batch. A later call that starts with the same documents reuses the ids, so it
replaces those rows or writes them for the first time. Ids derived from the content would need no state, but would merge equal
documents that a caller adds on purpose. Another process has no such state; the note tells it to resolve the request id first.

Test: `test_documents_without_ids_are_stored_once_if_they_are_added_again_after_an_unknown_outcome`. Cost: the memory of up to 256 failed batches, without their vectors.

A new store object still stores such a batch twice. That has no expected-failure test, since the manual promises the reuse of ids only for the same object.
