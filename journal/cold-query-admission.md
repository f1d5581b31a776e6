# Cold queries are admitted by their cost in reads

## Problem

With [whole tenants](whole-tenants.md) in the caches, the bucket's reads answer some queries of the others. The scheduler's gate counts queued GETs, but a search sends its GETs in several rounds. So it admitted queries that spent reads and then timed out,
and gave a search of 50 GETs the same chance as one of 10. After a restart on empty disks, those queries also took the reads that warming needed.

## Design

The gate reserves a query's expected GETs, which are the mean of its tenant's last queries, and limits the sum to the GETs that the node completes in 0.35 s. A token bucket would need the store's limit, which no node knows.
The gate applies only while the store throttles, and never to a cached tenant, so large caches are unaffected.

## Measurements

Each row is one run of the three-node model with caches of half the runs, on a busy machine. The last two rows have a smaller reserve for indexes, which is worth about one point.

| Limit, and factor while no GET is queued | Preference for cheap queries | Answered | Latency of cold queries |
|---|---|---|---|
| No gate | | 48.1% | |
| 0.5 s, 3 | Inverse of the cost, at least a quarter; all reads shared equally | 49.5% | Mostly 1 to 3 s |
| 0.5 s, 2 | Its square, at least a tenth | 54.3% | 0.4 to 1.3 s |
| **0.35 s, 2** | **Its cube, at least an eighth; half of the reads shared equally** | 56.8%, without a reader | 0.3 to 1.3 s; 2% were cancelled |

I had expected the inverse of the cost to suffice. But only two or three cold queries run on a node at once, and refused expensive ones are retried, so they took nearly every free slot.

**The first form refused bursts.** `cold_queries_finish_in_order_and_delay_no_other_tenant` answered 87 queries instead of at least 160. The first second of an excess is now left to the scheduler's gate, and reserves nothing, so that it blocks no neighbour.

## A restart on empty disks

| In virtual time: 16 tenants, 80 queries and 40 reads a second | The last query that was refused or needed a GET |
|---|---|
| No gate | 26 s |
| The gate | 22 s |
| Also no cold query while a cold node is warming and over 15% of its reads are throttled | 18 s |

Six real nodes restarted under 3,000 commits and 300 queries a second, with 3.6 GB to download and only 120 reads a second. Each build ran once.

| | Failed commits | Failed queries | Still to download after 65 s | Queries a second then |
|---|---|---|---|---|
| Release 0.4.1 | 40 | 18,333 | 2.1 GB | 41 |
| With the gate | 0 | 12,063 | 0.4 GB | 410, with retries |

Queries were still not normal after 60 s. Warming hardly advanced between the 15th and the 30th second, when the store rejected 85% of about 900 attempts a second.

## Limits

The cost counts the GETs of the node that runs the query, so it omits those of a shard's holders. It does not count bytes.
