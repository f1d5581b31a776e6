# Short visits evicted steadily queried tenants

## Problem

Small, steadily queried tenants among 100,000 idle ones had a query p50 of 65 ms with `min_position`, which is one round trip to the bucket. The floor is 3 to 4 ms, if their own data fits the cache.
The script of that measurement was not available, so the loads below are my reconstruction.

## It is eviction, and not the read lease

One node had 100 steady tenants of 60 chunks, which took 20 queries a second and half of a cache of 48 MiB. Each second, 40 of 4,000 other tenants were visited.

| Load beside the steady tenants | Their queries above 20 ms |
|---|---|
| None | 0 to 1% |
| Visits of one query | 0% |
| Visits of three queries | 18%, 28%, 20% |

With 150 visits or waking commits a second among 15,000 tenants, the p50 stayed at 4 to 5 ms. So the lease holds, and is unchanged. An [earlier test](many-tenants.md#a-wrong-guess-single-visits-do-not-evict-steady-tenants-cached-data) had only single queries.

The second query makes a tenant worth caching for as long as it is open. Its index then outranks every other tenant's payload, and a small tenant's payload has more queries for each byte.

## Attempts

| Change | Above 20 ms, in windows of 15 s | The test on virtual time |
|---|---|---|
| A tenant whose queries have paused for 2 s longer than they had lasted ranks below the others | Not run alone | Still failed |
| Also, each extent counts as 4 KiB larger | 0.3%, 2.6% | Still failed |
| **Instead, each counts as what the disk tier charges** | 0.3%, 0.9%, 0% | Passes |

An index of 1 KB takes a page of 16 KiB and a block. So the retained extents exceeded the cache, and evicted each other. The p99 fell from 92 to 133 ms to 11 to 16 ms. The last row has three windows of one run.

A higher number of queries as the threshold was not built, because a visit can have any number.

## What stands in the way

The p50 of 65 ms was not reproduced, since the memory cache kept most of the evicted rows. Steady tenants whose data exceeds the cache still read the bucket, and a tenant that is queried less often than every 2 minutes is released.
