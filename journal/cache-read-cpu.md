# The CPU time of a query's reads from the caches

## Problem

The aim was a third of the CPU time that a warm query spends outside its searches. **That was missed by far: the cache's part fell by about a quarter.**
In a profile of the eight-node model, a query paid:

| Part | CPU µs |
|---|---|
| Rows and exact vectors: finding, reading and decompressing them | 475 |
| Pages of fine codes that were not resident | 200 |
| Cache homes, on both sides, without the sockets | 200 |
| The scheduler, parking, clock reads and encoding the reply | 195 |
| Writing and deleting cache files, for the ten commits of a query | 155 |
| Projection; the thread that watches the resident size | 40; 28 |
| For comparison: `preadv2`, within the first three | 270 |

## Roofline

A block from the page cache takes one system call, with about eight dependent cache misses and a copy. That was 270 µs a query, and only fewer blocks can lower it. Decompressing ten rows
takes 40 µs, much of it for each frame's Huffman table. A mapped file would need no call, but a page fault on a hung disk would block the query's thread.

## Measurements

One node held 400,000 rows in 60 tenants with a skew of 1.15, and took 300 commits and 80 to 90 queries a second of `churn`. With `--memory-limit 800MiB`, its fine codes did not fit. The variants ran at the same
time on four cores of a heavily shared machine. Figures are CPU µs a query from 25 s of `perf`. *Cache* is the time of query threads in `lantern-cache` and the run container, system calls included.
Each row is one run, unless it has several figures.

| Change | Measured in | Before | After |
|---|---|---|---|
| One batch over all objects, no second lookup, no zeroed buffer, and the descriptor beside its file | Cache | 822 | 708 |
| Only returned rows are decompressed | Zstandard | 61, 64, 61 | 50, 50, 50 |
| The directory lookups of a batch overlap their misses | Directory | 35, 35, 34 | 17, 16, 17 |
| A page enters full tables on its second miss within a pass of the hand | Cache | 708 | 670 |
| Rows from the page cache stay out while the tables are full | Cache; disk blocks a query | 673; 133 | 614; 134 |
| The purge thread keeps `/proc/self/statm` open | That thread | 63, 70, 64 | 30, 26, 26 |
| All of these, with a twelfth of the cache for blocks (see below) | Cache | 701, 807, 857 | 505, 556, 609 |
| | All query threads | 2,927, 3,187, 3,133 | 2,647, 2,938, 2,926 |
| The same with `--memory-limit 2500MiB`, where the codes fit | Cache; all query threads | 366; 2,185 | 326; 2,170 |
| Eight nodes with cache homes: one task and one wake-up for the replies of a poll | The homes' client; the scheduler | 170; 285 | 123; 241 |

The final split, with a sixth for blocks, costs about 30 µs more than the rows with a twelfth. It was not compared with the old build directly. No run showed a clear change of the p99. With homes the p50
was 8.6 ms against 8.5, and the p99 38 against 33, in one run.

Writing 320 MiB to ext4 in pieces of 256 KiB took 80 and 85 ms of CPU time, and 56 and 59 after one `fallocate` for each file of 8 MiB. Writes of 1 MiB or more now do that. It was not measured in a node.

The last two admission rules have a cost that was not measured: while the tables are full, a row that is read again and again takes a system call each time.

## What failed

- **A twelfth of the cache for blocks, instead of a sixth.** I expected that sixth to hold only useless rows. It also holds the neighbor hints of `documents`, and a lost hint costs a lookup in every key table.
  I first saw only that the cache's time had fallen by 190 µs there while the query's had not. A split that follows the cost of misses could have both gains.

  | All query threads, with 700 and 560 MiB | A sixth | A twelfth |
  |---|---|---|
  | `churn` | 2,496, 2,753 | 2,440, 2,749 |
  | `documents` | 3,253, 3,347 | 3,430, 3,582 |

- **Smaller pages of fine codes.** I expected the copy to dominate a miss. With 8, 4 and 2 KiB, the pages took 242, 262 and 299 µs, because the needed codes are close together and a query read 121, 146 and 172 blocks.
- **The second miss under heavy thrashing.** With 640 MiB and queries from another distribution than the rows, it lowered the insertions from 323 to 224 µs, but caused 7% more reads. The cache's time was 1,856 against 1,810.
- **512 KiB for each size class in the allocator's thread cache**, instead of 32 KiB, lowered the allocator's time from 354 to 307 µs. That is 1% of the node for up to 16 times the unaccounted memory. Not kept.
- Writes of 1 MiB instead of 256 KiB took the same CPU time.

## Not built

| Step | Reason |
|---|---|
| A home reads on its I/O thread if `cachestat` finds the pages | It would save about 100 µs of wake-ups. But over half of a home's time in `preadv2` started device reads, and a page that is evicted after the check could block commits |
| Longer time slices while no task waits | At most 40 µs, by the profile. Requests to homes leave only at the end of a poll, so they would be delayed |
| Passing stored JSON on without validating it again | 12 µs, for an `unsafe` call |
| The two sides of a search on two cores | They borrow one request's state, and the vector side's rerank waits for the text side. Scoring text is 2.4% of the model's CPU time, against 21% for vector codes |
| Cheaper forwarding to readers | Decoding peer messages, parsing the query again and accepting records take 45 µs a query together |
