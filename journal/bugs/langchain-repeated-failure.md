# LangChain duplicated documents after a second unknown outcome

**Found** by a model tester of the clients' fixes. `add_texts` of 5 texts and then of 10 had unknown outcomes. The third call left 15 rows for 10 texts.

**Cause.** A failed repetition did not record its longer batch, and the first successful commit discarded all recorded ids.

**Fix.** A failure replaces the record by the failed batch and the unsent rest of the record. Otherwise the record stays until all its documents are committed.

**Test.** `test_documents_are_stored_once_if_the_repetition_fails_too`. Two of its three cases failed before the fix.

**Cost.** No requests.
