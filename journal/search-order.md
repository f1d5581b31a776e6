# An order that does not depend on the limit

## Problem

A hybrid search on 9,000 rows gave another top 10 at `limit` 20 than at 10, and other scores on a cold cache than on a warm one.
With `limit_per` it returned one row where five matched. There were six causes:

| Cause | Change |
|---|---|
| `2 × limit` candidates got exact distances | Always 20 |
| None did if their vectors were not cached | They are always read, in the same round trip as the likely result rows |
| `candidates` grew with `limit` | It is fixed, and a row scores at least its larger single share at any rank |
| `limit_per` saw only the candidates | It extends the ranking until the result is full |
| The shortlist's threshold and the number of scanned lists followed `limit` | Fixed batches of 10, 30, 120 and so on, each among the rows that are left |
| Above 48 MiB of uncached codes, runs were scanned in another order, under other thresholds | Each run finishes its round first. Found by reading; no test has a run that large |

## What cannot be had

If every result is sorted, is a prefix of the next larger one, and has all rows once `limit` covers them, then the search is exact.
So a near row that an early batch missed has to break one of the three.

| Option | Why not |
|---|---|
| Append it out of order | Breaks "highest first" in ordinary queries. Used inside a fusion, where only ranks show |
| Never return it | A result can be short although enough rows match |
| Search for 100 rows at every `limit` up to 100 | The old code needed about twice the CPU time for 100 rows as for 10, and the order would still change above 100 |
| **Return it only if the result would otherwise be short** | Chosen. The prefix rule fails only at a `limit` that reaches the last rows |

Summing the shares at every rank would be the purest fusion, but needs each candidate's exact rank on the other side, which is a full scan.

## Cost

45,000 synthetic vectors of 384 dimensions in one run, in the test profile, on a loaded shared machine. CPU time is in µs a query,
from three alternating runs of 200 queries. Recall is over 100 queries.

| `limit` | Vector recall, before and after | Vector before | Vector after | Hybrid before | Hybrid after |
|---|---|---|---|---|---|
| 10 | 0.996, 0.996 | 416, 398, 330 | 350, 364, 417 | 889, 804, 962 | 766, 759, 882 |
| 20 | 0.994, 0.996 | 376, 275, 405 | 659, 646, 606 | 751, 838, 870 | 850, 821, 842 |
| 100 | 0.996, 0.997 | 841, 726, 857 | 1,177, 1,280, 1,578 | 1,363, 1,108, 1,298 | 969, 1,134, 1,578 |
| 1,000 | 1.000, 0.999 | 4,365, 3,815, 5,632 | 8,203, 9,059, 8,912 | 8,384, 6,562, 8,460 | 8,125, 7,538, 7,960 |

Each batch scans the codes again. Keeping the shortlist between batches was not tried.

A cold hybrid top 10 took a mean of 418 ms of virtual time over 40 queries, and takes 444 ms. My first version took 529 ms. I had
assumed that a dropped prefetch stays in the cache, but without a disk tier only awaited blocks do. A second round of reranking, for
one to three vectors, also added a round trip to some queries. I removed both together and did not measure them apart.

## Hidden rows

BM25 now treats the rows that the top-level filter hides like dead rows. That decodes every posting list of the query, and replaces
the one cached set of field statistics whenever the filter changes. Its cost has not been measured. Two channels remain: centroids are
trained on all rows, and an edge to a hidden row disappears while an edge to an absent row does not.

### What the centroids reveal

One run had 16,000 visible vectors of 384 dimensions. Half of 20 random targets had hidden rows around them, and in a second build
the other half. Each target got 50 filtered top-10 searches, which were compared with the exact results.

| Hidden rows at a target | Misses in 10,000 results at such targets | At the other targets |
|---|---|---|
| 0 | | 8 |
| 1 | 7 | 12 |
| 20 | 12 | 15 |
| 1,000 | 0 | 28 |

I expected no signal. A row or a document gives none, but a cluster that fills several lists does: those lists have few visible
rows, so the scan goes further and misses less. That shows no id, field or vector, but it shows that a large hidden topic exists.
Removing the dependence needs a scan of all lists under every permission filter, which is 500 MB of coarse codes for each search of
4.7 million rows. That was not built.

Ranking the visible rows exactly also removes it. One warm run of 128,000 clustered vectors of 768 dimensions, with randomly chosen visible rows;
medians of 100 searches through the Python SDK, on the release build of `f51facf` and a busy machine:

| Visible rows | Approximate | Exact | Misses in 1,200 results |
|---|---|---|---|
| 1,000 | 3.4 ms | 3.3 ms | 0 |
| 4,000 | 4.6 ms | 16 ms | 0 |
| 16,000 | 2.4 ms | 51 ms | 0 |
| 64,000 | 2.0 ms | 175 ms | 0 |

Exact ranking is free up to about 1,000 visible rows, where the search already chooses it. At the 16,000 that showed the signal it costs
20 times as much, so a higher limit would slow ordinary searches and leave the channel open for larger readers. Centroids that ignore
hidden rows are impossible, since each query brings its own filter. The application that sets the filter also sets `exact`, so the choice stays there.
