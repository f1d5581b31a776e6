# A query above 64 KiB ignored its timeout during a takeover

A model tester of the clients' record paused an owner, and sent another node a `get` of 2,000 ids with `timeout_ms` 300. The 504 came after 5.7 s.

**Cause.** The router read `timeout_ms` on an I/O thread, and therefore only from small bodies. It routed the others without a deadline.

**Fix.** A task on the tenant's CPU share reads it from a large body while the request is routed. That costs a forwarding node one
scan of the body. The deadline counts from the arrival, but applies only once that task has run.

**Test.** `timeout_of_a_large_query_covers_the_wait_for_a_takeover` measured 2.8 s before, and 300 ms now.
