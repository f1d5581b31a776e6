# The slowest queries at full size

## Problem

At full size, `customer` had a query p99 of 78 to 122 ms against an aim of 30. The slow queries were in the three largest tenants, needed no bucket read, and spent their time in the stages that read rows.
[The last analysis](query-reads.md) blamed sequential reads of the cache disk, and I started from that guess. **It was mostly wrong.**

## What the logs showed

The slow queries came in episodes of 5 to 30 s, at the same time on all readers of a large tenant. Many episodes coincided with slow queries of small tenants on one of its cache homes. On such a node everything was slow, also stages that read nothing:

| Intervals of 5 s on seven nodes that serve no large tenant's queries | Count | CPU ms a query | CPU µs a commit | Scheduling delay, ms |
|---|---|---|---|---|
| Without a slow query | 434 | 2.0 | 299 | 1.2 |
| With five or more | 57 | 2.7 | 417 | 3.8 |

A second run also sampled the kernel's counters every 2 s. The hypervisor took 0.3 to 3.5 of each machine's six cores on average. The table has the queries of small tenants above 30 ms, for each node and second.

| Stolen cores | Up to 0.1 | 0.1 to 0.25 | 0.25 to 0.5 | 0.5 to 1 | 1 to 2 | More |
|---|---|---|---|---|---|---|
| No writeback (1,090 intervals) | 0.10 | 0.03 | 0.12 | 0.25 | 1.18 | 2.44 |
| Writeback above 20 MB/s (120 intervals) | 1.23 | 0.68 | 0.28 | 0.61 | 1.27 | 4.35 |

So there are two causes.

1. **Steal time** is the larger one. Each wake-up of a thread may wait for the hypervisor. A large tenant's query waits for the slowest of up to ten homes, twice with a graph step, so it meets nearly every episode.
2. **Writeback** is the larger one on a machine without steal time. The kernel let 1.4 GB of the cache's pages become dirty, and then wrote at 200 to 800 MB/s. The mean read took up to 150 ms in those intervals, against 0.2 ms otherwise.
   These machines expire dirty pages after 600 s. Linux's default of 30 s should give smaller bursts, which I did not measure.

One machine also had reads of 400 to 1,200 ms for about a minute without any write. Nothing here addresses that.

## Roofline

A round of 11 random reads takes the device 0.2 ms. It needs two wake-ups, one for the thread that waits and one for the caller. A query used two for each file. A home's read passed the CPU scheduler's queue twice, on threads of the lowest priority.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Who waits for a query's device reads? | One blocking thread for all small reads of a poll. Their I/O has started, so they still overlap | `io_uring`, which containers often forbid and which would need a second path |
| Who reads for a home? | One blocking thread, directly from the I/O thread, for up to 128 KiB. Its time is charged to the tenant | The I/O thread itself, without any wake-up. A read with `RWF_NOWAIT` can still block on a hung disk, and would then stop commits and probes |
| Who starts writeback? | One thread, 5 s after the write, with one `sync_file_range` of 1 MiB at a time | The writer itself, whose 5 s timeout would then fail on a slow disk. `O_DIRECT`, which would leave new runs out of the page cache |

## Measurements

The machine had a load of 80 to 170 on 32 cores, so only the counts of the first table mean anything. One tenant of 60,000 rows took 150 queries and 100 commits a second, and its files were evicted from the page cache twice a second.
The builds alternated, with three seeds. The new one also had the change under "Not kept", and no writeback thread. Every audit was clean.

| For each query, summed over the nodes | Before | After |
|---|---|---|
| Six nodes with cache homes: context switches | 69, 62, 72 | 51, 50, 49 |
| CPU ms | 9.8, 8.4, 8.2 | 8.7, 8.5, 7.7 |
| Query p99, ms | 119, 24, 49 | 57, 60, 43 |
| One node, where only the shared thread applies: context switches | 26, 26, 23 | 14, 14, 14 |
| CPU ms | 4.3, 4.1, 4.8 | 4.2, 4.5, 4.3 |
| Query p99, ms | 53, 49, 49 | 49, 76, 62 |

Writeback was measured without Lantern, on the same kind of virtual disk. A thread made rounds of 11 random reads while 600 MiB were written, three times for each size.

| Chunk | Slowest round, ms | Time for the writes, s | CPU time for the writes, s |
|---|---|---|---|
| All at once, as the kernel does | 286, 162, 338 | 0.3 to 0.4 | 0.06 |
| 4 MiB | 4, 4, 5 | 0.5 to 0.7 | 0.11 |
| **1 MiB** | 7, 6, 4 | 0.7 to 0.9 | 0.15 |

I chose 1 MiB because a disk of 125 MB/s needs 32 ms for 4 MiB. At a node's 25 MB/s, that moves about 0.6% of a core from the kernel's threads into the process.

## Not kept

- **Rows from the device enter the memory cache only on their second read**, as those from the page cache do. It would save 0.3% of the CPU time at full size. On one node, a query read 87 kB from the device instead of 33, because the table
  of recent reads forgets a row long before a memory cache with free space does. The change was one argument in `read_from_device`.
- **Updating document frequencies from the newly dead rows.** Counting them takes 1.3% of the CPU time, and I estimated a gain of half of that. Otherwise the profile of queries is flat: vector codes 7.5%, rows 8%, postings 6%, opening the text side 6%, filters 2.5%.

## A failed test

`lagging_home_fails_no_query` makes each poll of a home take a second, and requires that queries then use the bucket. It failed, because the direct read made no poll and so was not slowed down. The read now takes one simulated poll time, and the test is unchanged.
