# CPU time in `peak`

## Problem

`peak` reached 2,102 commits a node CPU-second against a target of 2,500: 476 µs a commit, of which about 230 are the
commit and 246 are its tenth of a hybrid query. The hottest tenant's queries queued for seconds while its node used
under two of four cores.

Two workloads on one node stand for the busy tenants. Both add `--nodes 1 --skip-audit --node-flags '--cores 4'`.

| | `lantern bench peak` with |
|---|---|
| *mixed* | `--tenants 60 --rate 2000 --preload 40000` |
| *hot* | `--tenants 1 --rate 2900 --preload 80000` |

## Roofline

A query is bound by memory, not by arithmetic: its thread wakes with cold caches, and the kernels' samples are on their
loads. These are estimates, at 10 GB/s for one core and 100 ns for a dependent miss. A query of the hot tenant has to read
about 10,000 coarse codes (1.1 MB), 1,000 fine codes (0.4 MB), 40 vectors (0.1 MB) and 0.1 MB of postings and rows, in 200
cache lookups of five misses each. That is 0.3 ms. It took about 5 ms. A query of a tenant of 3,000 rows has a floor of
about 0.15 ms, and takes about 1.5 ms. What is left after the changes below is flat: no function has more than 5%.

| Share of the node's samples, before | *hot* | *mixed* |
|---|---|---|
| Scanning vector codes | 18% | 5% |
| Zeroing pages | 10% | 10% |
| mimalloc | 7% | 9% |
| Text of rows in memory | 6% | 3% |
| Lookups in the memory cache | 6% | 4% |
| Waking and parking threads | 4% | 7% |

The machine has no performance counters, so these come from `perf record -e cpu-clock`, while it was heavily shared.

## Each change

All variants ran at the same time on an otherwise idle 32-core machine, three times for 40 s. The figures are commits a
CPU-second. In the first of the three runs the host withheld CPU time.

| Variant | *mixed* | *hot* | Gain by itself |
|---|---|---|---|
| Before | 2,141, 2,316, 2,225 | 1,152, 1,306, 1,280 | |
| 1. Text columns, and three small changes | 2,287, 2,501, 2,439 | 1,192, 1,404, 1,367 | 8%; 7% |
| 2. As 1, with the thread cache | 2,425, 2,622, 2,565 | 1,244, 1,455, 1,419 | 5%; 4% |
| As 2, with a purge delay of 10 s | 2,446, 2,653, 2,561 | | 1%. Kept, as query p99 was lower each time: 32, 15, 18 ms against 34, 19, 21 |
| As 2, √n lists from 2,048 vectors | 2,236, 2,380, 2,359 | 1,245, 1,500, 1,441 | −8%; 2%. Not kept |
| As 2, √n / 2 lists from 2,048 vectors | | 1,357, 1,599, 1,558 | 10%. Kept from 8,192 vectors |
| As 2, with fat LTO and one codegen unit | 2,414, 2,619, 2,536 | 1,283, 1,467, 1,419 | None, for a build of 12 minutes. Not kept |
| As 2, with one I/O thread instead of two | 2,593, 2,782, 2,726 | | 6%. Not kept: query p99 rose to 77, 27, 30 ms, and one thread caps the node's commit rate |

**Text columns.** A query followed a pointer to every row in memory, and then twice more to each row that might match. A
memory part now copies the rows' lengths and Bloom filters into columns on first use, and each match is read once. The
filter grew from 512 to 1,024 bits. Alone, in one run on the shared machine: 2,503 to 2,663 on *mixed*.

The three small changes were not measured apart from it, and together are at most the remaining 2%: a table seek compares
front-coded keys without building them; a cache lookup no longer clones the object's key; and the coarse scan prefetches
one line in each step, and the start of the next block.

**The thread cache.** mimalloc's fast path had 4% of the samples, probably as the first touch of a cold block: it uses up a
page's free list before it reuses a freed block. A last-in, first-out list for each size class in front of it returns the
warm block instead.

**Lists for smaller runs.** A checkpoint of the hot tenant has about 12,000 rows, just below the old threshold of 16,384,
so every query scanned several runs whole. I expected more lists on more runs to be better, and was wrong on both counts.
With the final rule, one run on the shared machine (`--preload 58000`) went from 1,581 to 1,994, and query p99 from 364 to 49 ms.

**Page zeroing** is mostly growth of the memtables and the page cache, not reuse. Never purging gained only 3% (2,292
against 2,208 and 2,229, one run on the shared machine).

## Rows in memory: sign codes and freezing

A search estimated every row in memory from its fine code, behind two pointers. A memory part now builds coarse blocks, as
a run has, and only the rows that they cannot reject are followed. I expected that to make a later freeze worthwhile; it
did not. Side by side on the shared machine, three seeds, 42 s, *hot* with `--preload 58000`. The machine was overloaded in the third.

| Variant | *mixed* | *hot* |
|---|---|---|
| Fine codes only | 2,675, 2,545, 2,347 | 1,992, 1,947, 1,697 |
| **Coarse blocks**: 1% | 2,705, 2,545, 2,365 | 2,017, 1,967, 1,748 |
| And `freeze_row_count` 5,000 instead of 2,500 | 2,689, 2,524, 2,339 | 1,908, 1,936, 1,720 |
| And 10,000 | 2,663, 2,514, 2,352 | 1,937, 1,896, 1,710 |

## The view lock

[The convoy](query-execution.md#a-convoy-on-the-view-lock) is my explanation for a backlog on idle cores, but I did not trace
it. A query now yields after it has passed the lock on, by waking itself, so that another thread can steal it. On *hot* at 600
queries/s, side by side with two seeds, query p99 was 16.4 and 15.9 ms with the yield and 18.4 and 18.5 without, for 1% more
CPU time. At 290 queries/s, in one run on the shared machine, both had 49 ms. So the lists removed the backlog, and not the yield.

## All of it, on fifteen nodes

`lantern bench peak --nodes 15 --skip-audit --duration 40 --seed N`, alternately on an idle 32-core machine, for seeds 1 to 3.
The new build also has that day's changes to compaction, takeovers and thread priorities.

| | Commits a CPU-second | Query p50 ms | p99 | p99.9 |
|---|---|---|---|---|
| `ed82038` | 1,952, 2,296, 2,198 | 3.5, 3.2, 3.3 | 16.6, 13.0, 14.0 | 33, 27, 32 |
| After | 2,323, 2,367, 2,437 | 3.0, 2.9, 2.9 | 13.2, 12.6, 12.0 | 77, 177, 186 |

The median gains 8%, about half of what one node showed, and **2,500 is still missed**. The two workloads leave out the
thousands of small tenants, and I did not profile those. The rise at p99.9 is unexplained; *hot* alone had 21 and 25 ms with the
same build. Recall@10 on *hot*, at 113,000 rows, was 0.993 to 1.0 in four runs. Real embeddings were not measured again.

## Not tried

- Keeping the second I/O thread parked until the first is busy, which could gain the 6% above without its cap.
- Copying the selected fields of a row into the reply without parsing them (about 3%).
- Reranking only the rows of a small tenant that can change a fused result. With 100 candidates on each side, most can.
- Cheaper text search in many large runs. In one profile of 2.8 million rows in 17 runs, it was about a quarter of the samples.
