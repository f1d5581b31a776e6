# Caches hold whole tenants

## Problem

With caches of half the runs, `customer` at full size answered 11% of its queries. A model of three nodes shows the same: 60 Zipf tenants with 1.29 GB of runs, 150 queries and 150 commits a second,
330 bucket reads a second, and a client timeout of 5 s. It answered 8.9%.

A search reads tens of rows from all over its tenant, so one missing object in ten already costs GETs, and the bucket allows 2.2 for each offered query. The twelve priorities of release 0.4.1 left no tenant complete:

- All indexes came first, with their copies on readers. They took two thirds of the caches.
- A smaller cache gave more tenants cache homes, and each of those a reader as a precaution.
- Each home chose its objects alone, largest tenants first. It did not know their queries, so a large idle tenant also [evicted busy neighbours](bugs/documents-fails-queries-without-a-fault.md).

## Design

| Rule | Why not otherwise |
|---|---|
| A node selects whole tenants by queries for each byte. A cached one counts fourfold | In `customer` all tenants have the same ratio, so without that factor noise would choose anew in every pass |
| The planner decides for tenants with homes or shards, and publishes the logarithm of the ratio of those that do not fit | With only a weight in the plan, nodes would disagree on every tenant near the cut, which in `customer` is all of them. With only a flag, a very busy tenant above the size of all caches would get no space |
| A refused query counts once, by a hash of its body | Without refusals, an uncached tenant never shows its demand. With retries, it outweighs the factor of four |
| A sixteenth of the space holds indexes of uncached tenants | See below |
| The ends of an index that commits and checkpoints have read are retained for every open tenant | Keys are at the start of an index, and edges and the header at its end. A length in the manifest would need a new field, would miss older runs, and would reserve edges that no write reads |

## Measurements

Each figure is one run of 30 s on a machine that was saturated by builds. Those builds also made the planner keep one reader for CPU time in most runs, which takes a tenth of the caches at the ratio 0.5.

| Caches of half the runs | Answered |
|---|---|
| Release 0.4.1 | 8.9% |
| No precautionary readers | 12.3% |
| Also whole tenants, with a tenth reserved for indexes | 48.1% |
| Also [admission by cost](cold-query-admission.md), in its first form | 49.5% |
| The same without a reserve | 51.7% |
| The final admission and reserve | 51.7% with that reader, and 56.8% in a run without it |

| Caches, as a fraction of the runs | 1.5 | 1 | 0.75 | 0.5 | 0.25 |
|---|---|---|---|---|---|
| Answered, with the final rules | 100% | 97.2% | 71.4% | 51.7% | 31.3% |

No commit failed in any run. The ranges of commits and checkpoints took 1 to 5% of a cache.

| Rule that is switched off, in virtual time | Result |
|---|---|
| The planner's decision | 406 of 800 queries of the two busy tenants need no GET, instead of all. The neighbours of a large tenant get 1,478 refusals instead of none |
| Counting refusals | A tenant with twenty times the queries of the cached one gets no space |
| Recognizing retries | A tenant with 1.2 times its queries displaces the cached one |
| The ranges of writers | Each checkpoint with ten edge deletions misses ten blocks, instead of none |

## What failed, and what is not known

**The first planner compared only the sum of the caches.** With 200 MiB of memory on each node, it once chose tenants that did not fit one host, the largest tenant needed five GETs for each query, and the share fell below 45%.
It now checks each host, and a tenant that it has chosen ignores the reserve.

**The reserve costs about two points in this model,** because memory holds the small indexes here. I kept it, at a sixteenth, by calculation alone: at full size the mean index has 20 MB, a miss downloads it in pieces of 4 MiB,
and 25 cold queries a second would then need 500 MB/s on each node. With little memory and no reserve, the model already downloaded 95 MB/s instead of 49.

**Small tenants are cheaper to leave uncached.** A search took 8 to 15 GETs in the smallest tenants, and 40 to 60 in the largest. A rank by saved GETs would gain a few points, but a cached tenant's cost is unknown. It is not built.

Nothing was run at full size.

## Steadily queried tenants among idle ones

[An earlier attempt](short-visits.md) did not reproduce their p50 of a bucket round trip. This time one node had 20,000 idle tenants, 100 visits a second and a cache of 64 MiB, and `explain` attributed each slow query.

| Steady tenants | Queries that waited for an opening | For a GET |
|---|---|---|
| 300, each queried every 5 s | 41 of 1,237 | 0 |
| 1,000, each queried every 20 s | 436 of 1,035 | 64 |

So the cause is the release, and not the cache. A tenant counted as steady after four queries in one opening, but visits had it released after 15 s, before its second one. A visit of four queries also counted as steady.
A node now counts queries that are 2 s apart, remembers that count after a release, and keeps up to half of its open tenants for those with three.
In virtual time, remembering alone changed nothing while visits needed all slots: every query still took 65 to 212 ms. With the reserved half, none waits.
