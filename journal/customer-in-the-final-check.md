# `customer` at full size in the final check of 0.4.1

## Questions, written before the run

40 million rows need about 600 GB for the bucket and the caches, and the collapse of five nodes has shown in full only at that size. So only separate machines can answer these:

1. What are this build's figures at the peak, without a fault, after a crash, after the loss of a zone and in a rolling restart? The README's are of 0.4.0.
2. Does [the window without the local delay](local-delay.md) end the failed commits after a restart of all nodes on empty disks?
3. Does it end the collapse of five nodes, and are they relieved when the other ten join?

The smallest cluster that holds the data has 15 servers of 6 cores, 20 bucket shards of 2, and 5 generators of 8.

**The hosts were contended.** The hypervisor withheld 9 to 16 of the servers' 90 cores, over three of six from single machines, and up to 35% of a bucket shard's time. Each row ran once, in this order and on one bucket, whose live data grew from 192 to 232 GB.
So the caches were full. No run had a violation, and the one with the crash ended with a clean audit from warm caches.

## 1. At the peak, one failure can start a cascade

The first run collapsed 40 s after its step to the peak, without an injected fault. I suspected the newest fixes, and so replaced the planned runs by the same step on three builds.

| Build | Event | Stolen cores | Failed commits | Failed queries |
|---|---|---|---|---|
| `f2e510dc` | A step to the peak, a minute after the preload | 16 | It fell to 3,000 commits a second, and I stopped it | |
| `5575f24f`, before those fixes | A restart with the disks, and a step after 135 s | 15 | 1,035,647 of 3.0 million | 121,699 of 301,000 |
| 0.4.0, without LTO | The same after 105 s | 9 | 558,349 of 2.5 million | 46,001 of 251,000 |
| `f2e510dc` | The same after 105 s | 10 | 0 of 2.5 million | 0 |
| `f2e510dc` | 60 s at the peak, a crash of the largest tenant's owner, and 80 s later the loss of a zone for 90 s | 15 | 4,462,818 of 8.75 million; none before the crash | 476,376 of 876,000 |

So 0.4.0 has it too, and the fixes are neither its cause nor its cure. The one clean run is no evidence of a gain, since the hosts differed from minute to minute. The rolling restart was not run.

The last run shows the course. The crash was taken over within 5 s. Between 23 and 51 s after it, six more nodes were declared failed, and five of them showed a stall of 2 to 8 s in the samples. The first five were on machines that lost 1 to 3.4 cores.
Their tenants moved to nodes without their data, the cold bytes rose from 0 to 68 GB, and the nodes acknowledged 3,000 to 14,000 commits a second until the load ended, 110 s after the zone had returned. Without the load they recovered.

**What is not known.** The log does not say why a node was declared failed. My guess is that a node without CPU time confirms its records late, which [counts as a stall](stalls-and-witnesses.md) while any idle successor passes its trials.
On quiet hosts, 0.4.0 [bore the same faults](where-the-time-goes.md) without a failed commit.

**What to try.** Subtract [the local delay](local-delay.md) from a stall, or fail no further node for a stall while the successors are cold. Both trade the bound of 10 s for one node against the whole cluster, so they need a model with starved threads first. Neither was built.

## 2. The restart of all nodes was not measured

The audit of the run before it was still going when the nodes restarted, so its generators did not start.

## 3. Five nodes now carry the commits, but the return of the others still fails

All nodes were killed, five restarted on empty disks, and ten followed after 105 s. From 70 to 100 s, the five acknowledged 25,200 commits a second, the whole peak, and 4% of the queries. Before the fix, they had failed about half of the commits.
But 632,269 commits failed before the others returned, and 1,387,877 afterwards. That is 2.0 of 6.0 million, against 2.8 on other hosts. The build lacked [the second fix](bugs/checkpoints-ran-one-at-a-time-on-a-full-ledger.md), for handovers.
