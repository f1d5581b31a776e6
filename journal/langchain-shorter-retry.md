# LangChain duplicates documents if the retry is shorter than the failed batch

**Found** by a model tester of the clients' and the importer's fixes. `add_texts` of 5 texts and then of all 10 had unknown outcomes. Two calls of 5 then left 20 rows instead of 10. Release `4e462dd` left 25.

**Cause**, from reading the code. `_find_unknown_batch` requires at least as many documents as it has recorded, and the second failure replaces the record of 5 by that of 10.

**Not fixed.** Untried proposal: match the common prefix, and keep the rest of the record.

**Test.** `test_documents_are_stored_once_if_the_retry_is_shorter_than_the_failed_batch`, an expected failure.
