# Where the time goes at full size

These are the first tables of this kind, for release 0.4.0 (`fd9235be`). They decide what to speed up, and should be repeated after each large change.

## Questions and setting

The two earlier runs of 0.4.0 were void, because their hosts withheld a core from each server. One machine cannot hold 40 million rows, which need about 600 GB of bucket and cache. So this run asked:
what is the steady state after ten minutes, what do faults cost on quiet hosts, and what breaks first above the peak?

It used 15 servers with 6 AMD EPYC cores each, 20 shards of the simulated bucket and 5 generators. Each node had four pinned cores, `--memory-limit 11GiB` and `--cache-limit 23GiB`, in one of three zones.
The hypervisor withheld 0.6 of the 90 cores, and a round trip took 2 to 3 ms. A request counts as failed after 30 s of retries. **Each part ran once.**
None of the 63 million commits had a violation. Only the first 20 minutes ended with an audit, which was clean and ran on warm caches.

## Each phase against its limit

| Phase | Measured | Limit | How the limit is counted | Half, 90% and last machine | Why the last are last |
|---|---|---|---|---|---|
| One commit | p50 66 ms, p99 109 ms | p99 99 ms, so 1.1 times | The best flush policy in a model of the store at this bill gives 96 ms, and the network adds 3 | | The store's slowest PUTs. A commit computes for 0.3 ms and otherwise waits for the bucket |
| One query | p50 5 ms, p99 36 ms | About 4 ms | An estimated 0.35 to 1 ms of CPU time, and 3 ms of network | | More work. The largest tenant (p50 18 ms, p99 50 ms) has 78% of the queries above 30 ms. They wait for the vector search (37%), the text search (31%) and the traversal (26%) |
| CPU time at the peak | 16.0 cores | 3.8 to 5.4, so 3 to 4 times | An estimated 116 µs for each commit, and the figure above for each query | 0.9, 1.7 and 1.8 cores | More work: they are the readers of the largest tenant |
| Refilling empty caches | 160 s | 88 s | 265 GB at the highest rate seen, 3 GB/s. It is unknown whether the network or the download window sets that rate | 125, 140 and 160 s | Not traced |
| Loading 40 million rows | 547 s | Not computed | | Generators: 374, 547 and 547 s | One owner loads the largest tenant. The nodes used 16 of 60 cores, and 7 in the tail |

## What the machines did

The figures are cores, out of 90.

| Commits a second | Idle | Queries | I/O threads | Checkpoints, merges and applies | Network tunnels, gateways and interrupts | Waiting for the disk | Stolen | Threads without a core |
|---|---|---|---|---|---|---|---|---|
| 25,000 | 62.7 | 6.7 (2.7 ms each) | 6.3 (230 µs a request) | 2.5 | 10.2 | 0.3 | 0.6 | 2.8 |
| 80,000 | 25.2 | 18.8 | 14.4 | 6.6 | 23.3 | Not recorded | 0.5 | 58 |

At the peak, 100 MB/s of committed data caused 755 MB/s of uploads and 174 MB/s of downloads. The disks were busy for 7% of the time.

## At the limits

There is one query for every ten commits.

| Load or fault | Commit p50 / p99, ms | Failed commits | Query p50 / p99, ms | Failed queries |
|---|---|---|---|---|
| The peak, after ten minutes ($0.185 a million commits) | 66 / 109 | 0 | 5 / 36 | 0 |
| 50,000 commits/s for 100 s | 68 / 111 | 0 | 6 / 127 | 0 |
| 80,000 commits/s for 60 s | 79 / 250 | 0 | 15 / failed | 16,673 (3.5%) |
| The largest tenant's owner crashes | 65 / 113 | 0 | 5 / 342 | 0 |
| A zone is down for 90 s | 75 / 385 | 0 | 11 / failed | 8,118 (3.6%) |
| It returns with its disks | 67 / 119 | 0 | 6 / 1,294 | 0 |
| A rolling restart of nine nodes, until a machine of the bucket was lost | 68 / 125 | 0 | 5 / 276 | 0 |
| All nodes restart on empty disks | 70 / 12,321 | **21,926** | 10 / failed | 121,034, for 97 s |
| By accident, only five nodes restart on empty disks, for 105 s | 205 / failed | 272,539 | Failed | 242,432 |
| The other ten join | 86 / failed | 66,183 | 4,260 / failed | 129,630, for 150 s |

## Conclusions

- **Commits wait for the store, and are near their limit.** The log's latency needs no work.
- **The machines are mostly idle, but each request costs 3 to 4 times its estimate.** Queries and the I/O threads are the two large shares.
- **The largest tenant is the tail.** At 80,000 commits/s its owner refused 3,800 query attempts a second, although its readers had the cores for most of them.
- **The failed commits are a bug of coordination, not of capacity.** After the restart, the largest tenant's checkpoint used no CPU time from second 25 to 58, while 16,000 reads waited in the class of queries and its node used 1.2 of four cores.
  With five nodes, queries and merges kept running while commits were refused.
