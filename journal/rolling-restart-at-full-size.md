# A draining node keeps answering queries

[The runs at full size](customer-on-0.4.md) left three results unexplained or unfixed: 951 failed queries in a rolling restart, 20 in the window of a pause, and a commit p99 of 338 ms
a minute after a lost zone had returned. This page traces each from the nodes' metrics, their logs and the generators' results for each second.

## The rolling restart: 951 queries

All of them were the largest tenant's, and were scheduled in the 40 s after the drain of its first reader had started. Its owner refused up to 770 attempts a second for CPU time.
[The first analysis](zone-loss-at-full-size.md#the-rolling-restart-951-queries) blamed the script, which stopped the second reader as the first one started, and concluded that only cheaper queries could help. It missed what the readers did meanwhile:

| Seconds | First reader | Its queries a second | Its cores | Second reader | Its queries a second | Its cores |
|---|---|---|---|---|---|---|
| 1076 to 1086 | Serving | 139 to 154 | 1.9 | Serving | 77 to 104 | |
| 1086 to 1100 | **Draining** | 0 to 6 | 0.4 to 0.6 | Serving | 127 to 217 | 3.2 |
| 1101 to 1106 | Starting | 10 | 0.7 | **Draining** | 8 | 0.8 |
| 1106 to 1115 | Serving | 166 to 182 | 2.5 | **Draining** | 0 | 0.8 |

The owner chose readers among the members that may be given tenants, which excludes a draining one. So a reader stopped answering at the start of its drain, and kept a warm cache and three idle cores for 14 s.
The restart itself, from the exit to the first answered query, took only 6 to 7 s. Cache homes and the holders of shards already served until their exit.

| Option | Seconds without the reader | Verdict |
|---|---|---|
| As before | 20 | Two restarts that are 15 s apart leave the tenant without any reader |
| Add a reader before the drain ends | 0 | It would download the index for minutes, and the caches had no space for it |
| Shorten the drain | 8 to 10 | The drain spends its time on warming the targets of its moves, whose queries would then read the bucket |
| **Send queries to every healthy reader** | 6 to 7 | Chosen. It changes one condition, and needs no new message, so a reader of the previous release also keeps answering |

The cost is that the drain's checkpoints share the cores with those queries, as checkpoints always do. They took 0.03 to 0.11 cores on these two nodes.

On virtual time, a draining reader answered 22 to 24 queries in half a second of its drain with each of 20 seeds, where it had answered none. The same load on four nodes, with 100 small tenants, had 4,579 to 4,630 answers in 15 s
instead of 4,409 to 4,429. Its slowest query took 0.6 to 0.8 s instead of 0.3 to 0.4 s, because a simulated node has one core, which the reader now shares with its drain.

With four nodes, two of the seeds also had 2 to 6 refusals during the moves, with and without the change: that load needs three whole nodes. So the test has five, and proves no freedom from refusals at the limit.

## The second rolling restart: 1,185 queries

The third run had neither change of this page. It stopped a node every 25 s, and all but one of its failed queries were scheduled after the drain of the largest tenant's **owner** had started. Of them, 766 were that tenant's.
The owner handed it to a reader after 2.5 s, and then used about 0.7 cores for the remaining 12 s of its drain, while the targets of its other tenants were warming. The tenant had lost
a third of its nodes, and its new owner refused 480 to 620 attempts a second until the tenant returned, 28 s later.

| Option | Verdict |
|---|---|
| Move a tenant with readers last | Not built. It gains at most 10 s, and takes them from the time that the slowest checkpoint has before the drain's timeout |
| The planned owner is a reader whenever another node owns the tenant | Tried and dropped. It also covers the seconds after the restart, but the node then runs queries while it opens the returning tenant. On virtual time, a commit waited 0.4 to 1.1 s then, and 4.2 s with one of nine seeds; I have no baseline for that phase |
| **The planned owner is a reader while it drains** | Chosen. It is the second option with one more condition. Its caches are warm, and it already keeps them for the tenant's return |

On virtual time, the former owner of three nodes answered about 1,300 queries in the 15 s from the start of a suspended drain, and no query was refused in the last 10 s, with each of 12 seeds.
Those 10 s had about 2,900 answers. Without the change, one seed had 1,940 answers and 611 refusals. Neither change has run at full size.
In that run, the change would have shortened the 28 s to 16: 6 s until the process had exited, and 10 s from its start until the tenant was back. So some of those queries may still fail.

Most other refusals of that window were on a node of whose machine the hypervisor took 3 to 3.6 cores. It refused 100 to 200 attempts a second for 35 s, and got 19 more tenants from the drain, because
a drain sends each tenant to its standby whatever the load there. It then shed at most 25 of its 300 tenants in 5 s. Four other machines had lost over 2 cores too. That is open.

The same run seemed to fail 4,811 queries without any fault. Its generators start 10 s after the script's clock, so that window contained the kill of all nodes.

## The pause: 20 queries

The pause failed none. All 20 were scheduled in second 789, and the zone was killed at 789.9 s, so they belong to its loss. The script that summed the results started that window at second 790.
Before I read the results for each second, I had blamed the 27 queries that the paused node answered with 504 when it resumed. No query of those seconds failed.

## The commit p99 of 338 ms

The largest tenant was not affected: its p99 was 90 to 170 ms in every second that I sampled. No bucket request failed, no log write waited in a queue, and the generators were on time.
Of the five restarted nodes, two had late timers on their I/O threads:

| Mean delay of a timer, ms | Before the faults | 900 to 940 s | 940 to 970 s | 970 to 1000 s |
|---|---|---|---|---|
| Node 5, with 7% of the commits | 1.1 | 3.0 | 8.4 | 14.3 |
| Node 11, with 6% | 2.1 | 1.0 | 9.4 | 1.6 |
| The worst other node | 1.9 | 5.0 | 3.2 | 2.2 |

Both used at most 1.8 of their four cores, while queries queued on them and a text search of cached blocks took up to 430 ms. So their threads were blocked, or not running.
That run's metrics cannot tell whether the hypervisor took the cores, or the kernel reclaimed pages while the new processes grew. The third run sampled both in its steady state: the hypervisor took 0.3 to 3.5 cores
of each machine on average, and the pressure on memory was below 1%. So stolen CPU time is the likely cause. The planner reacted as designed, and moved 66 tenants off the two nodes for `overload`. Nothing was changed for this.

My first guess was the planner, which moved 150 tenants off the largest tenant's owner in that minute, while that node worked off its merges. Those tenants sent under 500 commits a second together,
and a move delays a tenant for about half a second, so the moves explain a few hundred of the 15,000 slowest commits.
