# `customer` at full size after the work on speed

## Questions, written before the run

40 million rows need about 600 GB for the bucket and the caches. The gains of the vector search grow with a tenant's size, and a cold start depends on the links and on the bucket's read limit. So only separate machines can answer these:

1. Where does the time go in the steady state now, and what are the query p99 and the largest tenant's p50? [With 0.4.0](where-the-time-goes.md), the nodes used 16 cores, and those latencies were 36 and 18 ms.
2. Does a request fail at 80,000 commits/s? With 0.4.0, 3.5% of the queries did.
3. After a restart of all nodes on empty disks, does a query fail from 60 s on? With 0.4.0 they failed for 97 s, and with an earlier build of 0.4.1 for 160 s.

The smallest cluster that holds the data has 15 servers of 6 cores, 20 bucket shards of 2, and 5 generators of 8.

**The hosts were contended, so every latency below is void.** The hypervisor withheld 9 to 20 of the servers' 90 cores, and over three of six from single machines for minutes. The run of 0.4.0 had lost 0.6.
The disks had 24 GiB free, so some caches were slightly below their limit. The build is `0fe1a86e` unless a row names another. No run had a violation, and the first two ended with a clean audit from warm caches.

## 1. Where the time goes

These figures are of the last 115 s of 710. No commit of 17.7 million failed in the whole run, and 49 of 1.8 million queries did.

| Phase | Measured | Limit, [counted as before](where-the-time-goes.md) | Half, 90% and last machine | Why the last are last |
|---|---|---|---|---|
| One commit | p50 79 ms, p99 227 | p99 99 ms | | Threads without a core: the I/O threads waited longer than they ran |
| One query | p50 17 ms, p99 545 | About 4 ms | | The same, and more work: the largest tenant's p50 was 73 ms over the whole run |
| CPU time at the peak | 22.9 cores | 3.8 to 5.4, so 4 to 6 times | 1.4, 1.9 and 2.1 cores | More work: the owners with the most commits, and the readers of large tenants |
| Loading 40 million rows | 615 s | Not computed | Generators: 484, 615 and 615 s | One owner loads the largest tenant |

| Cores, out of 90 | Idle | Queries | I/O threads | Checkpoints, merges and applies | Tunnels, gateways and interrupts | Waiting for the disk | Stolen | Threads without a core |
|---|---|---|---|---|---|---|---|---|
| 0.4.0, on quiet hosts | 62.7 | 6.7 | 6.3 | 2.5 | 10.2 | 0.3 | 0.6 | 2.8 |
| This run | 39.2 | 10.6 (4.2 ms each) | 9.2 | 2.9 | 11.9 | 1.3 | 14.5 | 25 |

The I/O threads do about the work of 0.4.0 and took 1.46 times as long, which is probably the effect of the hosts. Queries took 1.58 times as long. An earlier build of 0.4.1 had used 26 to 29 cores on other contended hosts.
A query still makes 550 lookups in the memory cache and 90 in the disk cache, merges included. The planner moved 1.7 tenants a second while single hosts stalled.

## 2. 80,000 commits a second fail

With `f34b5517`, for 50 s, 351,615 of 4.0 million commits failed, all from the largest tenant's generator, and so did 142,536 of 400,000 queries. The hypervisor withheld 16 cores, and the caches still lacked 23 GB after the last restart.
The nodes got 37 cores, where 0.4.0 had used 40 on quiet hosts. So this run does not show whether [the readers now take the owner's excess](readers-before-refusals.md).

## 3. A restart on empty disks

The runs are in order, on one bucket. The load went on for 190 s after the first kill, and for 120 s after the others. The hypervisor withheld 17 to 20 cores in each.

| Build | Last process started after | Failed commits | Failed queries |
|---|---|---|---|
| `0fe1a86e`, with [the larger window of warming](warming-window.md) | 19 s | 975,312 of 5.2 million | 364,656 of 526,000 |
| `ed616ac2`, before the work on speed, without LTO | 25 s | 33,720 of 3.5 million | 262,913 of 351,000 |
| `0fe1a86e` | 34 s | 105,112 | 219,875 |
| **`f34b5517`, without that window** | 17 s | 1,404 | 216,943 |

About 100 s after each kill, the nodes answered at most three fifths of the queries, so the target of 60 s is missed. The larger window gained no download rate: the nodes reached 2.1 to 2.5 GB/s together with it and 2.0 to 2.35 without, at the bucket's read limit.
So it was removed. Four runs with such different starts do not prove that it caused the failed commits.

In the first run, acknowledged commits fell to 4,000 to 7,000 a second for 45 s. The nodes refused 20,000 to 37,000 attempts a second, most I/O threads took 1.2 to 1.8 cores a node, and nodes were declared failed.
That is the collapse of [five nodes](restarts-and-corpus-at-full-size.md), so a restart of all fifteen can reach it too.

## The eight-node model, and what stands in the way

[Three alternating runs](../docs/benchmarks.md#the-eight-node-model) give 1.01 times the commits a CPU-second of 0.4.0, where the build before this work had 0.71. **The cost of the exact searches is won back, and the target of 1.6 is missed.**

| Area | Share of the model's CPU time before | Gain of its changes alone | What stands in the way |
|---|---|---|---|
| [Vector search](angle-screen.md) | 31% | 58 to 65% at 900,000 rows, and 1 to 11% at 13,000 | It is bound by memory, and the exact first rows of a small tenant need a deep scan |
| [Text, filters and graph steps](predicted-text-threshold.md) | 8% | 22 to 32% of the text stage | Exact document frequencies decode every posting |
| [Reads of the caches](cache-read-cpu.md) | Within those | About a quarter | `preadv2` takes 270 µs a query |
| [I/O threads](deferred-commits.md) | 36% | 0 to 4% | A wake-up and a read take 17 to 33 µs for each request, and HTTP/2 takes 36 to 41. No other function reaches 1% |
| [Applies and builds](cpu-time-after-a-commit.md) | 14% | 7 to 12% | The profile is flat, and the merge policy is at its optimum |

The shares are from a profile in which builds competed for the cores and queries were backed up. The target allows 5.1 of the 8.2 cores that 0.4.0 used in those runs, and the I/O threads and the builds alone take over four.
So faster queries cannot reach it. It needs fewer requests for the same commits, which [batches](commit-batches.md) give but the workload does not send.

Not tried: one query on several cores, a layout that spares a cold scan the fine codes, and fewer uploads.
