# `documents` fails queries without a fault

**Found by** the benchmark. `lantern bench documents --seed 1` on two nodes failed 4% of its queries and 3 commits.

**Trace.** I ran it twice on a development build and a busy machine, with `--nodes 2 --bulk-rows 200000`, which gives caches of 336 MiB and 733 reads a second.

| Run | Failed commits | Failed of 42,020 queries | Of those, the bulk-loaded tenant's | Refusals by `bucket_reads` and by `cpu` |
|---|---|---|---|---|
| 1 | 0 | 4,084 | 238 | 31,621 and 5,272 |
| 2, with a build on the same cores | 0 | 6,691 | 968 | 4,914 and 48,316 |

In the second run, `lantern_cache_excess_bytes` rose steadily to 490 MiB on each node. The bucket served 560 to 590 GETs a second on average over both runs. So the queried data exceeds both caches, and its misses exceed the bucket's read limit.

The bulk-loaded tenant gets 5% of the queries, but the other tenants had 86 to 94% of the failures. By reading, that follows from the order of `CacheUse`: all indexes, then the payload of cache homes, and only then the payload of undivided tenants,
whatever their query rates. So the large tenant evicts the payload of its neighbours.

**Fix.** Space now goes to [whole tenants](../whole-tenants.md) by their queries for each byte, and the plan carries that ratio for tenants with cache homes.

**Test.** `tenant_that_exceeds_all_caches_evicts_no_rows_of_busier_neighbours` failed until the caches [chose whole tenants](../whole-tenants.md). Two simulated nodes have caches of 24 MiB, and the bucket allows 100 reads a second. Four tenants of 4 MB get 30 queries a second each, and a large one gets one.
If that has 8 MB, no query of the neighbours fails. If it has 60 MB, `bucket_reads` refuses 1,655 to 1,714 of their 2,400 queries, over eight seeds. Any other failure of theirs fails the test.

My first version had no disk cache, and refused no query. The neighbours' rows stayed in memory there, so the test needs a disk cache and a memory cache that is too small for them.

With `OwnedPayload` ahead of `SharedPayload` in `CacheUse`, the neighbours have no failure in that test, which confirms the cause. I did not keep that order. By reading, it only reverses the bug,
since rarely queried small tenants would then evict the payload of a busy large one.
