# CPU time of a vector search

## Problem

In `customer`, a query of the largest tenant takes 12 CPU ms, and one of a typical tenant about 4. Vector kernels and the
lookups of their blocks were the largest items in a reader's profile.

A throwaway harness sent hybrid queries, whose text matches nothing, to stored snapshots with a fifth of the rows deleted. The vectors
have the distribution of `lantern bench`. Builds ran at the same time on one core, three times, on a machine with a load of 40 to 90.

| | Rows | Runs |
|---|---|---|
| *large* | 2 million | 13, of 2,500 to 600,000 rows |
| *typical* | Eight tenants of 3,800 to 320,000, queried in turn | 6 to 9 each |

## Roofline

These are estimates. A query of *large* read about 45,000 coarse codes (4.9 MB) and 3,600 centroids (2.8 MB), in 328 cache lookups.
Its topic has 10,000 rows (1.1 MB in 45 chunks), and it must refine about 500 (0.2 MB). The coarse kernel reaches about 17 GB/s, so
with 0.7 MB for choosing lists and 100 lookups the floor is 0.15 ms. It took 1.7 ms, of which that kernel had only a fifth. The rest
is dependent cache misses, spread over dozens of functions.

## Each change

Thread CPU time on *large* in µs, for each of the three runs, sorted.

| Variant | No filter | Filter of 1/8 | Gain by itself |
|---|---|---|---|
| Before | 1,600, 1,739, 1,852 | 1,669, 1,900, 1,983 | |
| 1. Lists ranked on demand | 1,437, 1,576, 1,721 | 1,627, 1,843, 1,866 | 9%; 3% |
| 2. As 1, with batches | 1,361, 1,547, 1,668 | 1,473, 1,524, 1,601 | 2%; 17% |
| 3. As 2, skipping lists with the bounds 0.42 and 2 | 1,002, 1,205, 1,295 | 1,367, 1,420, 1,437 | 22%; 7% |

On *typical*, all three together went from 505, 526, 557 to 464, 496, 547 µs, and with the filter from 788, 885, 885 to 701, 810, 827.

**Lists ranked on demand.** Every query read and sorted all centroids. Their sign codes, computed when a header is decoded, now bound
each distance, and a heap asks for a centroid only when its bound comes first.

**Batches.** Sixteen chunks share one clock read, one pass of the coarse kernel and one selection, after which the best matches are
refined first. I expected the lookups of a batch to overlap. They did not.

**Skipping lists.** Centroid distances of different runs cannot be compared: a centroid of a small run is the mean of several topics.
So there is no global order of lists. Each list is instead compared with the distance of the last row needed, which all runs share,
and the first list of every run is scanned before any second one. My first rule used only the distance to the list's boundary. It looked
safe on clustered data, and failed on data of few dimensions, worst under a filter on another region. The second bound, on the
centroid's distance, repairs that.

| Boundary, centroid bound | Lookups on *large*: no filter, 1/8 | Recall@10 on *large*, other region | 3 dimensions, other region | 8 dimensions, no filter |
|---|---|---|---|---|
| No skipping | 328, 353 | 0.991 | 1.0 | 0.998 |
| 0.3, none | 182, 221 | 0.764 | 0.608 | 0.913 |
| 0.5, none | 257, 319 | 0.989 | 0.846 | 0.989 |
| 0.35, 1.5 | 209, 275 | 0.991 | 0.988 | 0.949 |
| 0.42, 2 | 240, 333 | 0.991 | 0.998 | 0.977 |
| **0.5, 2** | 262, 336 | 0.991 | 0.999 | 0.990 |

The largest loss is recall@100 in 8 dimensions, from 0.997 to 0.969. On real embeddings, recall@10 did not change in any of three
layouts (0.984, 0.986 and 0.988 without a filter, 300 queries each).

**The memory tier's table.** A lookup in `quick_cache` reads a control byte, a token and an entry, each a cache miss: 12% of *typical*.
The tier now has its own table, with an entry in one cache line, and S3-FIFO eviction. On *typical* that went from 469, 499, 484 to
442, 465, 450 µs, and on *large* from 1,404, 1,220, 1,294 to 1,285, 1,140, 1,218: 6%. Prefetching the slots of a read's blocks gains
another 0 to 6%. Where 15 to 20% of the lookups miss, the hit count is within 2% of the old one and the gain only −2 to 7%, since a
miss copies and verifies up to 97 KiB. Two mistakes on the way: with a small queue of a tenth and a longer memory of evictions, repeated queries
had 5% fewer hits; and with evicted hashes in a direct-mapped array, colliding blocks kept each other out, so dead blocks stayed.

**Three small changes**, 2 to 4% together and not measured apart: a row group is found by division, a centroid is prefetched before its
list is prepared, and the two sums of a cosine have separate loops, because the compiler had interleaved them lane by lane.

## All of it

| µs, no filter; then the filter of 1/8 | Before | After |
|---|---|---|
| *large* | 1,486, 1,589, 2,164; 1,498, 1,228, 1,785 | 826, 1,010, 1,538; 1,078, 1,155, 1,351 |
| *typical* | 396, 528, 601; 862, 859, 904 | 311, 414, 468; 640, 683, 696 |
| 60,000 real embeddings in four runs | 747, 737, 740; 1,323, 1,064, 1,056 | 647, 626, 648; 1,184, 948, 967 |

Both builds had the same queries, the old one in a fixed order and the new one drawn at random. The medians gain 36% and 24% on *large*,
22% on *typical* and about 11% on real embeddings, so **the goal of half is missed**. `cold_query --samples 20` then took 23.8 GETs,
of which 11.9 for payload, at a recall of 0.985.

## Recall in few dimensions

A second check used one run of 24,000 vectors in 2 to 24 dimensions, uniform and clustered, under both metrics that skip lists and two
filters. With 60 queries for each case, the lowest recall was 0.987 at 10, 0.973 at 40 and 0.980 at 100.

Harder data has 300,000 Euclidean vectors in groups: centres uniform in [−1, 1], and each value within 0.001 of its centre's. The filter
allows the rows whose first value exceeds the query's by a gap. Each cell is recall@10 over 200 queries, with and without skipping.

| Rows in a group | Dimensions | All rows | Gap of 0.2 | Gap of 0.5 |
|---|---|---|---|---|
| 1 | 5 | 0.998, 1.0 | 0.981, 0.998 | 0.970, 0.975 |
| 1 | 8 | 0.994, 0.997 | 0.985, 0.993 | 0.969, 0.978 |
| 10 | 8 | 0.965, 0.965 | 0.971, 0.981 | 0.887, 0.903 |
| 10 | 16 | 0.892, 0.892 | 0.824, 0.827 | 0.825, 0.825 |
| 40 | 4 | 0.990, 1.0 | 0.945, 0.960 | 0.931, 0.931 |
| 40 | 8 | 0.925, 0.930 | 0.880, 0.890 | 0.791, 0.791 |
| 40 | 32 | 0.590, 0.590 | 0.486, 0.486 | 0.485, 0.485 |

Skipping costs about 0.02 at most, and a boundary bound of 0.7 would recover most of that. **Groups miss the goal of 0.95 with or
without it.** The likely cause is the stopping rule, which takes the nearest 40 rows for independent samples, although the rows of a
group share a list. A rule on the nearest row of each list would not, but it needs the fine codes of every scanned list. It has not been tried; [another rule](query-work.md#near-duplicates) has.

## Not kept

| Attempt | Result |
|---|---|
| Rejecting a group of codes by the first third of its dimensions | 3 to 15% faster on *large*, nothing on *typical*, and 2 to 11% slower on real embeddings |
| Prefetching eight groups ahead instead of three | No change |
| One accumulator for each bit plane in the coarse kernel | Queries took four times as long, probably because it no longer vectorized |

## Not tried

- A priority for coarse codes and postings in the memory tier, and reading single fine codes from the page cache. In the reader's
  profile, copying and verifying missed blocks was under 3% of the query threads' time.
- Explicit huge pages for blocks. mimalloc already asks for them.
- A stopping rule that watches only the best 40 of a fused search's 100 candidates. A filtered search of a small tenant scans most lists.
