# A search skips only the lists that a proof excludes

## Problem

The lists to scan had been chosen by stopping rules, which were patched four times, and then by a [calibrated margin](probe-margins.md), which was patched twice.
A model tester then measured [a recall of 0.12](bugs/recall-across-clusters.md). Every such rule infers the unscanned lists from the scanned ones or from typical queries, so some distribution defeats it.

## Options

The three options of the first table were prototyped, in NumPy, with exact distances and 100 queries on one run of the distribution of `lantern bench`. A cell is the share of the rows in the lists that the proof does not exclude.

| Rows | Nearest rows, filter | The plane midway between two centroids | **The plane at the list's outermost row** | The best of those towards 16 centroids |
|---|---|---|---|---|
| 16,000 | 100 | 1.00 | 1.00 | 1.00 |
| 50,000 | 100 | 1.00 | 0.75 | 0.75 |
| 200,000 | 100 | 0.97 | 0.44 | 0.43 |
| 1,000,000 | 100 | 0.80 | 0.20 | 0.18 |
| 1,000,000 | 100, 1/8 | 0.99 | 0.47 | 0.46 |
| 1,000,000 | 10 | 0.51 | 0.08 | 0.07 |

| Other option | Why not |
|---|---|
| Scan all lists | The largest tenant of `customer` stores 6.5 million rows, so each query would read 290 MB of heads |
| A radius for each list | By arithmetic, the radius of a list is about the distance between two topics, so it excludes little |
| A subspace for each list | It would suit the benchmark's 12 directions a topic and nothing else, and be as large as the heads of a list of 200 rows |
| A proof for the nearest 20 only | The first row of a hybrid search often has a vector rank of 20 to 60 |

The chosen bound needs the *gap* of each pair of lists, which `crates/lantern-index/src/vector/gaps.rs` defines. A build has those distances anyway, a merge that copies codes takes the minimum, and a query reads one block.
The calibration, the margins, the rounds that doubled, the lazy ranking of centroids and the [trailing confidence](trailing-candidates.md) are gone.

What remains of the error is that of the codes, which comes from the random rotation and not from the data. Two standard errors lost 2.3% of the rows wherever the error exceeds the distances, and lost the same rows in every query
under extreme norms. A vector search now allows four, and the candidates of a hybrid search three.

## Cost

One node of each debug build served the same compacted tenant, one after the other, on a machine with a load of 30 to 50. A cell is the node's whole CPU time for a query in ms, as the median of three passes of 200.
*Spectrum* is one normal distribution in 384 dimensions with a decaying spectrum. It stands in for text embeddings, which were not measured.

| Data | Vector, before | After | Hybrid, before | After | With a filter of 1/8, before | After | Hybrid on the run of 0.4.0 |
|---|---|---|---|---|---|---|---|
| Benchmark, 13,000 rows | 1.3 | 1.0 | 1.3 | 1.5 | 1.4 | 1.5 | 1.5 |
| Benchmark, 100,000 | 1.0 | 1.4 | 1.2 | 1.7 | 1.4 | 2.0 | 1.9 |
| Benchmark, 300,000 | 1.4 | 1.5 | 1.8 | 2.4 | 1.6 | 3.2 | 2.6 |
| Spectrum, 100,000 | 2.0 | 3.8 | 2.9 | 5.6 | 2.3 | 3.6 | 6.1 |

The larger cost is on an empty cache, because a list is downloaded with its fine codes. These are means of `cold_query --samples 10`, in simulated time, and include the [exact fused ranks](exact-fused-ranks.md):

| Rows | GETs, before | After | MB, before | After | ms, before | After |
|---|---|---|---|---|---|---|
| 13,000 | 20 | 68 | 18 | 20 | 190 | 188 |
| 100,000 | 94 | 103 | 12 | 55 | 277 | 663 |
| 500,000 | 108 | 391 | 22 | 153 | 231 | 1,301 |

The gaps add two bytes a row to a run that trained its centroids. **`customer` has not run at full size with this change;** [its model](cost-of-the-fixes-in-0.4.1.md) has. Extrapolated from the first table, its mean query scans about 180,000 codes, which would add two to three cores to the 16 that it used of 60.
Its largest tenant has about a third of that, and scans most lists until its runs of earlier releases have been rewritten.

## Wrong guesses

- I expected the gaps to exclude nearly all other topics of the benchmark. Its hundredth neighbor is two thirds as far as another topic is, so a fifth of the lists remains at a million rows.
- I expected planes towards several centroids to help. They gain a twentieth.

## What remains

A format with the coarse codes of all lists in one range would cut a cold scan to a fifth of its bytes.
