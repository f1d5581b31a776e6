# The customer's load at full size, with 0.4

## Questions, written before the run

With 0.3.0, `customer` failed 0.7% of its queries with no fault, and a lost zone failed 28,000 commits. The eight-node model showed neither
the failures nor the planner's churn behind them, because its cores are steady and its largest tenant is small. The full size needs about 600 GB for the bucket and
the caches, so one machine cannot answer these:

1. Does any query still fail after ten minutes with no fault, and what do the slowest ones wait for?
2. Does the planner stay still on real machines with nearly full caches, and what do the nodes download?
3. Where does the CPU time go at this size?
4. Which requests fail through a crash, a pause, the loss of one of three zones and a rolling restart?

The smallest cluster that holds the data has 15 servers of 6 cores, 18 bucket shards of 2 and 5 generators. The generators have 8 cores, because two with 6 lagged in the last run.

## The first run

The build was the commit "Wait until the owner has stopped before the test's last commit", with the profile `experiment` and frame pointers, which is a little slower than a release.
Each node was pinned to four cores with AVX-512, had `--memory-limit 11GiB --cache-limit 23GiB`, and was in one of three zones. Network tunnels add about 2 ms to each round trip.
The preload took ten minutes, and the whole run 100 core-hours. There was no violation in 33 million commits and 3.3 million reads, and no final audit.

**The run is void for latencies.** Four of the five generators lagged by 25 ms to 3 s at p99, although their timers were on time and their machines were idle. Each had one or two sending threads,
which is the default for its rate, and retries saturated them. More cores did not help, so that guess was wrong; the next run needs `--threads`. The latencies below are those of the one generator that kept up.

| Seconds | Event | Commit p50 / p99 ms | Query p50 / p99 ms | Failed commits | Failed queries | With 0.3.0 |
|---|---|---|---|---|---|---|
| 0-120 | A step to the peak | | | 0 | 1 | |
| 120-590 | No fault | 70 / 121 | 7 / 79 | 0 | 0 | 2,373 queries failed until 720 s |
| 590-650 | The same, after ten minutes | 71 / 126 | 8 / 102 | 0 | 0 | p99 171 and 8,585 ms, over all generators |
| 650-770 | The largest tenant's owner crashes, and returns after 30 s | | | 0 | 10 | 2 and 16,218 failed |
| 770-860 | The second largest tenant's owner pauses for 30 s | | | 0 | 62 | |
| 860-950 | The zone of the largest tenant's owner is down | | | **35,460** | 54,761 (24%) | 14,826 and 38% failed |
| 950-1010 | It has returned with its disks | | | **32,964** | 4,317 | 13,126 and 73,823 failed in 150 s |
| 1010-1070 | No fault | 72 / 124 | 8 / 229 | 0 | 0 | |
| 1070-1330 | A rolling restart, which stops a node every 15 s | | | 0 | 951 | |

That generator has none of the three largest tenants. The largest tenant's generator, whose lag is included, saw a commit p99 of 132 ms and a query p99 of 199 ms after ten minutes.
The worst tenant committed 2.1 s after the crash, 3.6 s after the pause and 2.5 s after the loss of the zone. A drain took 15 s, so consecutive restarts overlapped by a few seconds.

## Answers

1. No query fails in the steady state any more. Of the logged queries above 30 ms, 42% waited longest in the vector search and 19% in a graph step, mostly in the three largest tenants and without a bucket read.
   A query makes about 120 reads of the disk cache, and those tenants' indexes exceed the page cache, so the wait is probably for the disk.
2. The planner makes 1.5 changes a second instead of 14, and 1.0 of them are moves for `cpu_imbalance`. Its model had predicted 1.9 a minute. Nodes download 243 MB/s instead of 909.
3. The nodes take 22.1 cores instead of 32.6, which is 1,130 commits a CPU-second instead of 770, on other machines. Queries take 43%, the I/O threads 37% and builds 17%. A quarter of all time is in the kernel.
   Scrapes of the metrics took 1.7%, because each one measured the headers of every run.
4. **A lost zone still fails commits,** nearly all of them the largest tenant's. The gate `checkpoints` refused nothing this time. The only refusals came from the gates `cpu` and `bucket_reads`.

## Questions for the second run, written before it

The collapse of commits after the loss of a zone did not reproduce on one machine, and the planner's model was wrong about real machines once. So only the full size can answer these:

1. Does a lost zone still fail commits, now that [small commits are never refused for CPU time](commits-before-queries.md), and how many queries fail with the [new ranking of its payload](zone-loss-at-full-size.md)?
2. Is the planner still, and what are the latencies with generators that keep up?
3. What does the larger memory cache gain, and does a node stay within its memory limit?

The cluster is the same, but the generators have 6 cores and 4 sending threads. The rolling restart is left out, to keep the run short.

## The second run

[The benchmarks](earlier-measurements.md#customer-at-full-size) have its figures. It took 75 core-hours, and four sending threads ended the generators' lag, apart from 12.5 ms on one of them.

1. **No commit failed,** where 68,424 had. During the loss of the zone 13% of the queries failed instead of 24%, and none from 19 s after its return. The crash and the pause failed no query.
   After the return, 1% of the commits still took over 778 ms, and over 338 ms a minute later. That was not traced.
2. The planner moved no tenant in five steady minutes, and changed 8 roles. The query p99 was 78 to 122 ms, with the same causes as before: the vector search and the graph step of the three largest tenants.
3. The nodes used 16.0 cores instead of 22.1, on other machines of the same kind, so the share of each change is unknown. A query made 58 reads of the disk cache instead of 120. One node reached 1.02 times its memory limit.

## Questions for the third run, written before it

1. Do the slowest queries wait for the cache disk, and behind what? The second run recorded no statistics of the disks, and one machine's page cache hides the wait.
2. Does a rolling restart still fail queries when each node is back before the next one stops? It fails none on one machine.
3. Which requests fail after a restart of all nodes on their disks?

The cluster is the same. The run is short, and precedes the last changes, so that they can act on it.

## The third run

The build was the commit "Record the questions of the third run at full size", with the profile `experiment`. It took 67 core-hours. **It is void for latencies:** three generators lagged by 15 to 20 ms at p99,
and the hypervisor withheld 0.3 to 3.5 of each server's six cores, 1.1 on average. No commit failed, and 18 million commits had no violation.

| Seconds | Event | Commit p99, ms | Query p99, ms | Failed queries |
|---|---|---|---|---|
| 0-50 | A step to the peak | 4,915 | Infinite | 3,877 |
| 50-189 | No fault | 224 | 1,507 | 112 |
| 189-599 | A rolling restart, one node every 25 s | 234 | 3,949 | 1,185 |
| 599-630 | All nodes are killed, and restart on their disks | 7,864 | Infinite | 8,533 |
| 630-720 | No fault | 189 | 18,481 | 207 |

1. The slowest queries wait [mostly for the hypervisor, and otherwise for writeback](query-tail.md). My guess of sequential disk reads was wrong.
2. The rolling restart still failed queries, because [a draining node stopped answering them](rolling-restart-at-full-size.md).
3. After the restart of all nodes, queries failed for 83 s. That and the first minute were not traced.

The analysis of this run also showed that the second run's pause had failed no query. Its 20 belong to the loss of the zone, whose window had begun a second late.

## Questions for the final run, written before it

1. Does the release build hold its latencies for 30 minutes, without a growing backlog, and what is the bill now that [all requests count](default-bill.md)?
2. Which requests fail through a crash, a pause, a rolling restart, the loss of a zone, and restarts of all nodes with and without their disks?
3. Is a final read of all 40 million rows clean after those faults?

The servers and the bucket are the same, and the generators have 8 cores.

## The final runs

[The benchmarks](../docs/benchmarks.md#customer-at-full-size) have their figures. Together they took 230 core-hours.

Before the preload, the hypervisor withheld at most half a core from three busy loops on any server, and I replaced one generator that lost 0.7. That check predicted nothing: under the load, servers lost up to five cores and generators up to four.

Two of the bucket's machines were lost after nine minutes of the first run, for a reason that I do not know. I had checked the run a minute earlier, and noticed the loss 19 minutes later.
The time that remained allowed a new preload and 16 minutes, so the faults came sooner and the restarts of all nodes were left out. A run this long needs an alarm on its goodput.

1. The 30 minutes are not shown. No tenant had over 15 runs in the nine and four minutes without a fault, and the bill was $0.185 and $0.186.
2. No fault failed a commit. The rolling restart failed 2,100 queries, so [the changes for draining nodes](rolling-restart-at-full-size.md) have shown no gain at full size. It began six seconds after the last failure from the zone's loss.
   The first run's step to the peak failed 5,508 queries, and the second's none. None of these was traced.
3. The final audit was clean, from warm caches.
