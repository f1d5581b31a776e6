# A larger window of warming gained on one machine, and not at full size

## Problem

After a restart of all nodes on empty disks, queries failed until second 97 at full size. Each node downloaded 200 MB/s with half of its cores idle.

Data and traffic have the same distribution, so every byte of payload answers about as many queries, and no order of downloads helps much beyond indexes first. The read limit answers about a fifth of the queries from the bucket.
So most of a node's 17.7 GB must arrive. The floor for 50 s is 350 MB/s and, with its share of 367 GETs a second, at least 1 MB for each GET. Misses, merges and 503 responses take most of those GETs, so it needs several MB.

## A model

One node of one core has a sixtieth of the full load and read limit: 417 commits, 42 queries and 92 GETs a second. Its 620,000 rows take 3.0 to 3.6 GB, against 4.4 for a core at full size. It is killed every 100 s, and restarts on an empty cache.
It warmed at 50 MB/s, which is the full size's rate for a core. So the limit was the node's own, and not the network's.

## Attempts

Each row adds to the one above. The figures are seconds from the kill, for each restart. The data grows from one restart to the next. The last row's restarts did not alternate with the old build. No commit failed.

| Build | Last failed query, by its start | Warm | Failed queries | What limits it |
|---|---|---|---|---|
| Before | 46, 44, 41 | 65, 65, 61 | 870, 923, 713 | 7 MiB in flight and 10 MiB of extents for each core, which a GET also occupies during its backoff |
| The window grows to four times that | 30, 36 | 48, 54 | 447, 614 | The read limit. Warming got 35 GETs a second, of 1.9 MB |
| GETs of 8 MiB | 13, 17, 21, 14 | 30, 34, 39, 32 | 143, 171, 285, 171 | The read limit, and the takeover in the first 10 s |
| **Queued misses end once their range is cached** | 10, 13, 17 | 31, 33, 37 | 64, 93, 165 | The same |

I expected the window alone to be enough. But pieces had 4 MiB, and an object of 4 to 8 MiB was read in [ranges of 1 MiB](whole-objects-in-ranges.md). Large GETs are used only while the window has grown and the link is fast,
because they would lower the rate of the base window.

The last change came from a node of four cores, with the same data, 367 GETs and 167 queries a second. It was warm after 8 s, but slow until 15. Over 7,000 GETs of queries were still queued for data that was on its disk.

| Four cores, alternating | Before | Without the last change | With it |
|---|---|---|---|
| Best 4 s of the cache's growth, MB/s | 268, 270, 308 | 590, 571, 494 | 526, 582, 530 |
| Last query above 1 s, by its start | 15, 17, 17 | 15, 14, 15 | 11, 9, 12 |

## Costs

- The window shrinks while the I/O threads' timers are 5 ms late. During the refill, the commit p99 of the median second was 105 to 109 ms on one core, against 106 to 108.
  On four cores, single seconds had 93 to 178 ms against 93 to 133, while tests shared the machine.
- Downloads hold up to 40 MiB for each core, within 3% of the memory limit, and outside the ledger as before. Warming now waits for its disk writes, so a slow disk cannot add to that.

## Decision

The model predicted warm caches after about 60 s at full size, if the network and the disks there carried twice their earlier rate. [They did not](customer-after-the-speed-work.md#3-a-restart-on-empty-disks), on contended hosts:
the downloads were no faster, and both restarts failed more commits than those without the window. The model's caches were in memory, and it had no network.

So the growing window and the GETs of 8 MiB are removed. Commit `1cd93628` has them, for a new attempt on quiet hosts. Queued misses still end once their range is cached, and warming still waits for its disk writes.

Merges still take up to a third of the GETs during the refill, in small reads.
