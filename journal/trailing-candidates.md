# Less care for the last candidates of a vector search

Release 0.4.1 has replaced this design with [one confidence for all candidates](list-bounds.md).

## Problem

A hybrid search asks the vector side for 100 candidates, and the [cascade](vector-cascade.md) gave the hundredth the same error bound as the first. On text embeddings, a quarter of all rows passed their heads.

## Decision

The nearest fifth of a shortlist, and at least 20 rows, keep the full bounds of 2.5 and 2 standard errors, against a threshold of their own. For the other rows, 1.6 and 0.8 suffice. A lower confidence for all rows would have been simpler,
but then the first ten would be at risk wherever the first and the hundredth distance differ by less than the error.

A temporary build counted what each query read, in tenants of four runs, with 200 queries each. *Real* is 100,000 passages embedded with all-MiniLM-L6-v2, and the text of a query is eight words of its own passage.
The others have the distribution of `lantern bench`. Recall is the agreement of the ten fused rows with those of an exact hybrid search.

| Sign codes / fine codes / recall | 2.5 and 2, as before | **1.6 and 0.8** | 1.2 and 0.3 |
|---|---|---|---|
| Real | 25,790 / 1,231 / 0.979 | 4,793 / 552 / 0.977 | 3,509 / 489 / 0.976 |
| Real, a vector search with a `limit` of 100 and its recall@100 | 48,689 / 2,425 / 0.999 | 13,967 / 1,394 / 0.998 | 13,014 / 1,351 / 0.997 |
| 13,000 rows | 2,300 / 314 / 0.997 | 1,313 / 240 / 0.997 | 994 / 236 / 0.997 |
| 120,000 rows | 559 / 210 / 0.998 | 512 / 196 / 0.998 | 505 / 195 / 0.998 |
| The same under a filter of 1/8 | 3,132 / 242 / 0.993 | 3,132 / 208 / 0.993 | 3,133 / 202 / 0.993 |

On real embeddings, the node's CPU time for a hybrid search fell from 3.8, 4.0 and 3.2 ms to 2.7, 3.1 and 2.6, on a loaded machine. In six later pairs of both builds on the same runs, the means were 4.1 and 3.3. **On the benchmark's data the gain is within the noise.** I had expected half of the fine codes
there too, but its clusters are so distinct that a search already refined only two codes for each candidate. A vector search with a `limit` up to 20 is unchanged.

## Other changes to the scan

- **Runs with equal quantizers** share one query and one order of their lists, which were prepared for each run. I did not measure that alone.
- **Under a very selective filter**, with fewer than 16 allowed rows in a list, a scan that passes a sixth of the lists takes all others without ranking or bounding them. Switched within one build, that took 0 to 17% from
  a search under a 1% filter. Between two builds, the gain was within the noise.

## Not kept

- **Skipping heads once a third of them pass.** I expected that to repair `offset`, whose heads reject little at 8 standard errors. On *real* it changed nothing (8.0 to 9.7 ms against 8.4 to 9.1), since fine codes take the time.
  On the `latent` distribution it took 5.3 to 5.6 ms instead of 2.9 to 3.2, because the nearest lists, which come first, are no sample of the others.
- **Larger batches for `offset`.** It refines 24,000 fine codes of *real* in 460 batches. The commit "Read fewer codes for the last rows of a long vector shortlist" made those 13 times as large, and on the same
  runs a search took 8.0 to 10.8 ms against 7.5 to 11.3. The time goes to each code and not to each batch: 2.2 ms for sign codes, 2.0 for selecting and sorting their matches, and 2.1 for fine codes. So `offset` is as slow as before.
- **A smaller margin.** With 0.7, 0.5 and 0.3 of the calibrated alignment, a vector search of *real* visited 70%, 60% and 50% of the rows instead of 84%, at a recall of 0.997, 0.996 and 0.992 instead of 0.998. That saved
  at most a fifth of its time, lowered the agreement of hybrid searches from 0.977 to 0.967, and spends the slack that bags of words do not have.
- **Fewer standard errors for `offset`.** Six instead of eight would remove most of its fine codes, but pages promise the exact ranking.

## Agreement with an exact hybrid search

A check on 36,000 rows, with texts that are related to the vectors, found that only 0.95 to 0.98 of the ten fused rows were those of `"exact": true`, and 0.85 among groups of 80 near-duplicates. It was the same before this change, and the vector
side's own recall@100 was 0.994 or more. The cause is the order of the candidates below the first 20, which comes from fine codes. Among near-duplicates that order is arbitrary. I measured what the differences cost, with 100 queries each:

| | Shared rows | The returned rows' exact scores, as a share of the best ten's: mean, least | Median exact rank of the other rows |
|---|---|---|---|
| Near-duplicates | 0.894 | 0.993, 0.942 | 14 |
| Isotropic clusters in 768 dimensions | 0.950 | 0.996, 0.953 | 12 |
| No clusters, in 16 dimensions | 0.975 | 0.999, 0.957 | 11 |

So the differences are swaps of rows with nearly equal fused scores. A row's exact rank needs the exact distances of all rows within its error, which is up to 100 reads of rows instead of 12. At full size those reads are
[the tail](query-reads.md), so I did not build that. `"exact": true` and `"offset": 0` give the exact ranks.
