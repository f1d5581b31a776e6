# A holder with less memory than the owner failed a query

**Found by** a model tester of shards. With an owner of 2 GiB and holders of 256 MiB, 3 of 6 equal requests got `limit_exceeded`, which is final.

**Cause.** The owner took every `limit_exceeded` for one that holds on any node, but the memory of one request is a share of the node's limit.

**Fix.** After that error the other holder gets the phase, and then the owner, whose answer is final. The owner decides this, so it also works with holders of 0.4.0.

**Cost.** A query that exceeds a limit on every node runs up to three times before it fails.

**Test.** `owner_answers_a_query_that_exceeds_the_memory_limit_of_the_holders`.
