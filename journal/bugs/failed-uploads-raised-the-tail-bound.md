# Failed uploads raised the tail bound for good

**Found by** a model tester of takeovers, by reading. In a simulated cluster, uploads failed for 10 s. After a later crash, a commit with a filter waited 17 s.

**Cause.** The bound follows the highest rate at which the node has uploaded, and that counted every attempt at its start. Retries, and hedges that time out on a slow link, count many times what the link carries.

**Fix.** Only uploads that the store has answered with a success, a 409 or a 412 count.

**Test.** `failed_uploads_do_not_raise_the_tail_bound`.

**Limit.** The estimate still never fell, which was [fixed later](link-estimate-never-fell.md).
