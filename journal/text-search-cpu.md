# CPU time of text search

## Problem

On 1.5 million rows, `search_window` had 19% of the samples in two seconds of searches, and `count_live` 5%. A top-level
filter more than doubled the cost of a text search: it replaced the one cached entry of field statistics, row by row.

## Roofline

These are estimates, at 10 GB/s for one core. Three Zipf terms have about 300,000 postings in 1.5 million rows. Exact
document frequencies must read all of them (0.3 MB), and scoring reads up to 1.5 MB of lengths: 0.2 ms. The vector side reads
about 8 MB of codes and centroids: 0.8 ms. So a hybrid search has a floor of about 1 ms. It took 5.5.

## Each change

A throwaway benchmark ran `RunSearch` alone on eight runs of 1.67 million rows, a fifth of them dead, with 2 to 4 Zipf terms.
The filter passes an eighth of the rows. Separate runs differed by up to 2×, so all variants shared one CPU at the same time.
Each figure is the mean of four such runs, in CPU µs for counting + searching. All variants gave the same sum of scores.

| | Best 100 | With the filter | Best 10 | One term | 12 terms |
|---|---|---|---|---|---|
| Before | 420 + 1,286 | 429 + 1,426 | 376 + 731 | 110 + 78 | 1,512 + 5,681 |
| **After** | 129 + 743 | 104 + 490 | 124 + 529 | 41 + 85 | 459 + 4,186 |
| Without bitmaps | 379 + 887 | 381 + 648 | 372 + 609 | 85 + 73 | 1,260 + 4,579 |
| With a single pass | 126 + 896 | 118 + 747 | 118 + 570 | 39 + 82 | 428 + 3,693 |
| Without the least frequency | 127 + 758 | 106 + 508 | 123 + 560 | 42 + 116 | 454 + 4,076 |

Those rows have nearly equal lengths. With log-normal lengths (sigma 0.5) the best 100 went from 461 + 1,624 to 120 + 835.
A tenant of 2,600 rows is unchanged, at 16 and 17 µs.

- **Bitmaps** for blocks in which at least a sixteenth of the rows have the term. Postings grow by 4%. A limit of a
  thirty-second counted 13% faster and searched no faster.
- **Two passes**, rare terms first. They gain 17%, and 34% under the filter, but cost queries of 12 and 60 terms up to 16%.
  Divisors of 3, 8 and 24 measured alike.
- **The least frequency** that can reach the threshold, from a block's least length. I expected it to remove most scoring.
  It gains 25% for one term and at most 6% for more, where the loose bounds of the other terms decide.
- **Batches**: postings are selected, and then scored, in loops without branches. They were not measured alone.
- **Statistics of the visible rows** are one masked sum over the lengths: 2,100 µs before, 360 after, and 240 with prefetching.
  It is bound by memory, since it takes about 130 µs from the CPU cache. A cache for each filter would help only repeated users.

Outside text, each measured alone:

| Change | Before | After |
|---|---|---|
| `unpack_floats` with prefetching and the best instruction set, for a cold vector | 1.05 µs | 0.55 µs |
| `memchr` in the JSON depth check, for each chunk of a bulk commit | 3.5 µs | 0.35 µs |

The AVX-512 kernels had no scalar population count, because none of their features implies it. Only the disassembly showed that.

## The whole engine

`engine --simulated-clock --churn --tenants 1 --rows 1500000 --commit-rate 2900 --warmup-seconds 1 --seconds 60 --search-count 1000`,
twice for each build, alternately and partly overlapping, on an 8-core virtual machine. Each figure is the median of the last
three passes, in CPU ms.

| | No filter | Query filter | Top-level filter |
|---|---|---|---|
| Hybrid, before | 5.3, 5.7 | 6.5, 6.3 | 10.0, 10.2 |
| after | 4.0, 3.7 | 4.0, 4.0 | 4.9, 4.9 |
| Text, before | 2.7, 2.9 | 3.0, 3.0 | 7.2, 7.1 |
| after | 1.9, 1.7 | 1.9, 1.6 | 2.3, 2.0 |
| Vector, before | 2.7, 2.6 | 3.3, 3.2 | 3.2, 3.4 |
| after | 2.2, 1.8 | 2.5, 2.1 | 2.8, 2.2 |

This overstates the gain: the new build's merges left 9 runs and the old one's 11, which probably explains most of the vector
rows. It lacked the prefetching of lengths, and had the counting sort below. A top-level filter added 13 to 54% to a text search,
pass by pass, against an aim of 20%. **The 3 ms for a hybrid search are missed**, even with no records to apply. Text costs about three
times as much here as in the throwaway benchmark, and I did not find out why.

## Failures

- **Probing a bitmap for one candidate at a time**, with any number of common terms, made 60 terms at least twice as slow as
  before. Batches and the limit of four common clauses came together.
- **A counting sort instead of the radix sort of a build.** Inverting took 6.3 to 7.3 µs a row instead of 8.0 to 11.0 at 12,000
  rows, but 2.8 to 3.0 instead of 1.6 to 2.2 at 200. Most builds are small, so it was not kept.
- **Prefetching posting lists** while counting gained nothing.
- The first version counted dead rows that passed the top-level filter. The reference model found it.

## Not tried

- One cache lookup for a vector list instead of two for each chunk. Lookups now have about 10% of the samples of searches.
- Bounds that tell a frequency of one from the rest, which would spare most probes of common terms.
- The commit path. In `peak`, waking and parking threads had 13% of a node's samples, zeroing pages 8%, and text search
  under 2%. So none of this brings it near 4,000 commits a CPU-second.
