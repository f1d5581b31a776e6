# LangChain duplicated documents if the retry was shorter than the failed batch

**Found** by a model tester of the clients' and the importer's fixes. `add_texts` of 5 texts and then of all 10 had unknown outcomes. Two calls of 5 then left 20 rows instead of 10. Release `4e462dd` left 25.

**Cause.** The store kept the generated ids of a whole batch, and reused them only for a call that started with all of its documents.

**Fix.** It keeps them for each document, by a hash of the content. A document without an id takes one such id, and the call returns it unless its commit succeeds. So the size and the order of a retry do not matter, and equal documents keep their count. Matching a common prefix, the first proposal, would have missed a retry in another order.

**Tests.** `test_documents_are_stored_once_if_the_retry_is_shorter_than_the_failed_batch` and `test_equal_documents_keep_their_count_if_the_retry_has_another_order` failed before the fix.

**Cost.** While any id is unconfirmed, each added document is encoded once more and hashed.
