# A burst of cold queries timed out instead of being refused

**Found by** a model reviewer, who restored a test that had been loosened.

**Symptom.** 400 queries in 0.8 s needed 2,000 GETs, at a read limit of 200 a second. None was refused, and 154 got 504 after their 5 s.

**Cause.** The `bucket_reads` gate admitted any burst for 1 s, unless the tenant was marked as cold. That can be a minute of work.

**Fix.** The burst ends for a query whose first GET would wait for over 60% of its remaining time. The estimate is the GETs ahead of it, divided by the GETs in flight, times the
mean latency. It needs no history, so it is right from the first 503 on. The tenant's own completion rate, which the gate already had, counts retries and starts at 0.

**Test.** `excess_cold_queries_are_refused_instead_of_timing_out`: 210 are served and none times out.

**Cost.** 246 were served before. A query with a short `timeout_ms` is refused sooner while its tenant has over 0.25 s of cache misses queued, even if it would need none.
