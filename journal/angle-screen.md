# A screen of 64 or 128 bits for distant vector lists

## Problem

In the eight-node model, the vector side took 31% of the nodes' CPU time: 6% for heads, 6.5% for sign codes, 2.5% for filters, 5.5% for fine codes and their pages, 5.7% for reranks and 1.2% for ranking lists.
The [list bounds](list-bounds.md) leave many lists of other clusters, and each of their rows cost a head of 44 bytes or, under a filter, a whole sign code.

## Roofline

The scan is bound by memory. One core of the development machine, a loaded Zen 5 VM, took these times in a table of 1 GiB:

| Access | Time |
|---|---|
| Sequential | 23 GB/s, or 2 ns for a head |
| A dependent load | 310 ns |
| 112 bytes at a random address, at any prefetch distance | 44 ns |
| Every eighth record of 112 bytes of a list, prefetched into L1; into L2, 24 to 48 ahead | 36 ns; 22 to 28 ns |
| The first 256 of every 1,280 bytes | 38 ns, against 56 for all of them and 11 for 256 sequential ones |
| 2 KiB; 8 KiB at a random address | 280 ns; 930 ns |

So only fewer bytes in longer ranges help. A list costs at least three random accesses.

## Decision

A row of a distant list is near the query only if its residual points almost at the query. `crates/lantern-index/src/vector/screen.rs` derives that angle, and tests it by the signs in which the two differ, weighted by the query's values.
Like the codes, the test errs only by the random rotation: it rejects at most one in 30,000 of the rows that are exactly at the threshold, and one in 10¹⁵ for a page. The test of that bound includes rows with a single value that is not zero.

| Option | Result |
|---|---|
| A shorter head, with the same estimate | By arithmetic, its error at 64 bits is 0.11 of a cosine. The weight has 0.044 at a cosine of 0.89, because near vectors differ only in the signs of small values. Not built |
| The Hamming distance | By arithmetic, it needs twice the bits for the same pass rate. Not built |
| Read the first 8 or 16 bytes of the existing heads | No gain without a filter: 3,974 and 4,007 µs on *large*, against 3,795 and 4,190. The strided reads cost two thirds of the whole group |
| **Keep those bytes again, in one range for each list** | The next table. A coarse code takes 172 bytes of memory instead of 156 |
| Sort each list by the norms of its residuals, and skip the short ones | By arithmetic, it skips 40% of the rows of a list of one topic and none of a mixed one. Not built |
| Screen under `dot` | Built. The codes lack the residual's norm, so it uses the run's largest norm and the worst residual |

Up to 256 dimensions there is no screen, since the rotation of so few values is less normal.

## Measurements

A throwaway program sent 200 hybrid searches to one tenant in its own process, and read 40 MB before each to empty the CPU caches. That makes every query slower than on a node: the text side alone takes 1,300 µs on *large*, and 500 to 950 on the others.
The tenants have the vectors of `lantern bench`, a fifth of their rows overwritten, and six memory parts. *Large* has 900,000 rows in 13 runs. *Spectrum* has 150,000 rows of 384 dimensions without clusters, and a text that follows the vector.
Each change was switched within one build. A cell is the thread's CPU time for a whole query in µs, in three runs, sorted.

| | *Large* | With a filter of 1/8 | 64,000 rows |
|---|---|---|---|
| None | 3,923; 4,108; 4,134 | 8,951; 9,019; 9,123 | 1,558; 1,636; 1,902 |
| The screen alone | 3,336; 3,573; 3,664 | 6,239; 6,552; 7,444 | 1,586; 1,653; 1,883 |
| [The targets](fused-rank-targets.md) alone | 2,883; 2,949; 2,976 | 5,915; 6,018; 6,121 | 1,388; 1,475; 1,670 |
| Both, and the rerank in two steps | 2,629; 2,643; 2,778 | 4,340; 4,402; 4,570 | 1,379; 1,457; 1,570 |

A query of *large* then screens 123,000 rows in 358 lists, and reads 4,900 heads, 740 sign codes and 64 fine codes. No list of *spectrum* is far enough for a screen.

Runs on different cores differed by up to 20%. For the next table, three builds shared one core at the same time, which repeats their ratios to about 2%. The filters are those of `lantern bench`.
The last column also prefetches scattered codes into L2 and further ahead, and takes the distances between centroids from the kernel of the builds. Those were not timed apart.

| Hybrid search | Before | With the screen, the targets and the rerank | And the prefetching |
|---|---|---|---|
| *Large* | 4,833; 5,181; 4,418 | 2,546; 2,991; 2,545 | 2,487; 2,871; 2,519 |
| 64,000 rows | 2,279; 2,093; 2,044 | 2,059; 1,888; 1,862 | 1,952; 1,823; 1,800 |
| 13,000 rows | 1,580; 1,496; 1,581 | 1,558; 1,473; 1,534 | 1,522; 1,417; 1,504 |
| 3,000 rows | 1,226; 1,200; 1,516 | 1,185; 1,175; 1,483 | 1,235; 1,164; 1,472 |
| *Spectrum* | 4,872; 5,331; 4,431 | 4,935; 5,354; 4,397 | 4,614; 5,126; 4,170 |

Less the text side, *large* takes **35 to 42% of its time, 64,000 rows 74 to 82%, and the others 89 to 99%. The goal was a quarter.** A search without text gained 8 to 14% on *large*, 5% on 64,000 rows and *spectrum*, and lost up to 4% on the two smallest.
Part of the gain of *large* is a repair: a search whose filter yielded had ranked all centroids a second time, to prefetch lists that were resident. That was a fifth of a filtered query after the other changes, but at most 0.13% of the model's profile.
AVX2 was not timed. The screen has only an AVX2 kernel, which all these runs used.

## Not kept

| Attempt | Result |
|---|---|
| Heads instead of whole sign codes down to a filter of 1/12 | 5 to 12% faster on 64,000 rows, and 7% slower on *spectrum* |
| No screen under a filter of 1/8 | 2% faster for a hybrid search of 64,000 rows, and 7% slower for a vector search |
| A first round of 2 or 4 lists; a screen from a cosine of 0.64; 64 bits from 0.8 | Within 2% |

## What stands in the way

On *spectrum*, a query reads all 183,000 heads, 20,000 sign codes, 5,800 fine codes and 164 vectors. Those counts follow from the errors of the codes and the promised confidence, and no function has more than a fifth of the time.
On *large*, the screens are a quarter of the vector side, and the rest is spread over the thousands of lists of all runs: their centroids, bounds and handles.
