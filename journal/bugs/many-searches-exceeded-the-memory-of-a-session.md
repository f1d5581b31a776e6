# A request with many prefix searches got 429 on an idle node

**Found by** a model tester who had not written the code. [Sessions](../shard-sessions.md) caused it, so no release had it.

**Symptom.** With 400,000 rows and 256 MiB, `POST /v1/query` refused 8 of 8 requests with 20 prefix searches. A sharded tenant refused those with 32.

**Cause.** A session kept each search's scores, 10 bytes for each row, until the request ended.

**Fix.** A session that holds over an eighth of the node's free memory drops the caches that no running phase uses. It also scores only as many patterns at once as fit in that eighth, and at least one.

| Option | Result |
|---|---|
| Free a cache when its search ends | Not built. All searches of a request send their first phases together, so all caches would still exist at once |
| Only evict idle caches | 1 of 8 requests still failed across tenants, and 1 of 7 on shards, because the phases overlapped |
| **Also limit the running pattern searches** | Both scripts passed twice |

**Test.** `many_prefix_searches_across_tenants_stay_within_the_memory_limit` failed with either half of the fix disabled. Holders run the same code, and have no test of their own.

**Cost.** Above that limit, each phase of a request with several searches evaluates its search's filter and scores again, as in 0.4.0, and cold pattern searches wait for each other's reads. That was not timed. A request with one search is unchanged.

**Left.** A plain tenant does not limit its running pattern searches. In the simulation, where they all overlap, it refuses the test's request. The real node answered the tester's.
