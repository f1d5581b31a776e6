# A takeover of 20 GB onto cold caches

This is the takeover of 0.1. [Standbys](standbys.md) have replaced its spreading and its choice of successors.

**Problem.** With 40 million chunks on 15 machines of 4 cores, one paused node overloaded the cluster, in the
worst case for as long as the load lasted ([transfer-window.md](transfer-window.md)). A node has about 200 tenants of
90 MB there, 1,667 commits/s and 167 queries/s.

**Method.** Uniform `churn` at the peak rates on one set of machines and one data set, with a sampler on each
node that recorded its metrics, its threads' CPU time and the kernel's counters every second. Each step is one
fault, the victims and successors differ, and several changes landed together. So the table shows a direction,
and only the observations below it belong to single changes. No run had a wrong answer.

| Build | Fault | Commit p99 above 1 s for | Commits that failed |
|---|---|---|---|
| Before | 30 s pause | 55 s | 0.1% |
| Spreading, pacing, cold query gate, six successors | 30 s pause | 40 s | not counted |
| Thread priorities, tail read bounded in bytes, no readahead, starved nodes avoided | 30 s pause | 10 s | none |
| | power cut | 15 s | none |
| No merges just after opening, checkpoint before a cold move | partition from peers | 35 s | |
| | partition from the bucket | 5 s | |
| | clock an hour ahead, then a full disk elsewhere | 105 s | 0.2% of the whole run |
| No refusals for short waits for a core | partition from peers | 5 s | none |
| | clock an hour ahead | 5 s | none |
| Faster warming and cheaper later queries (below) | six faults | 5 to 10 s each | none |
| | clock an hour ahead | 40 s | 257 |

## What the samples showed

The earlier guess, that the caches were too full to warm, was not the cause: they were 60% full in the first
run above. Nor was it the bucket's read limit.

1. **The wrong work yielded.** A successor downloaded at 200 MB/s, which took over a core in the kernel and the
   tunnel. Its I/O threads then never parked, and the throttle cut its commits from 2,300 to 700 a second while
   the downloads went on. Merges and warming now have a rate that falls first (`lantern-bucket/src/pacer.rs`).
   A smaller transfer window could not do this: one 4 MiB object in flight for each priority is still 150 MB/s.
2. **Refusals cost as much as commits.** One node admitted 1,000 commits and refused 4,000 a second with the
   same I/O time with which it later admitted 2,600. Each refusal came back as a retry through another node.
3. **Busy was not full.** Those I/O threads ran for 4.0 s and waited for a core for 7.9 s out of 13, with 13% of
   the machine idle. Refusing commits cannot shorten that wait. Query threads now have a lower priority, and a
   pool with few requests is throttled only after 0.7 s without a pause, which also bounds its backlog.
   Starting the whole load on warm disks and empty memory had a p99 above 1 s for 45 s before the priorities
   changed and readahead was turned off, and never after.
4. **The tail read delayed the seal.** 320 segments of 300 KB in flight are a second of a slow link. The seal's
   requests queued behind them, and every read was hedged after 300 ms. The slowest successor took 5.8 s.
   With 25 MiB in flight it took 2.4 s, though a later run had one of 4.7 s.
5. **The slowest machine was always a successor,** because shedding had left it the least load. Nodes now
   report how often they lacked CPU time.
6. **Equal tenants merge together.** Four minutes into the load, all reached their cleaning threshold. With
   pacing and no bound on their number, the merges took a node to 9.3 GB of memory and filled its disk
   ([merge-traffic.md](merge-traffic.md) has the fix).

## Where the data goes

| Option | Verdict |
|---|---|
| Three successors keep everything | Each has a third more load and 6 GB to download, which may not fit |
| All 14 nodes are successors | 11,600 GETs for the tail alone, which uses up the bucket's burst before the first queries, and every node pays for 256 MB. Not built |
| Successors pass cold tenants on | **Built.** An uncached tenant loses nothing by moving. Each node downloaded 1.3 GB, and all were warm after 35 to 50 s |
| Up to six successors for a large node | **Built.** The first queries download about 10 MB for each tenant, which is 3.3 s of three links |
| Warm indexes without rows | A query would still make about 30 GETs for vectors and rows, and 167 such queries a second are the bucket's whole read limit. Not built |

The first cold moves held their tenant's requests for 2 to 3 s. The release's checkpoint included a merge, whose
reads queued behind warming. Warming now has a priority of its own, a release merges nothing, and an uncached tenant
is checkpointed before it closes.

Filling a new node had a fault that only shows at this size: 14 sources each asked it to warm three tenants
at once, more than it could download before their timeouts. It now takes three at a time. This was found by
reading the code, and the old behaviour was not measured.

## The benchmark's own load

Each query probe was resent every 500 ms until it was answered. Nodes hold requests during a takeover, so up to
eight copies for each tenant then ran on the cold caches: over twice the workload's own queries. A probe is now
resent only after an error or from a silent node.

The partition proxy of `lantern bench` read `/proc/net/tcp` once for each connection, on its runtime's threads. That
stalled all traffic between 15 nodes for over 0.6 s, so they used the 3 s failure timeout from then on, and five partitions
took 4.1 to 5.6 s. I first suspected the successors. The ports are now read once.

The independent check then found that a tail which takes over 10 s to download was never finished: its reads expired from the
cache while they were queued, and were requested again behind themselves. They now expire only when none is pending.

## What it cost elsewhere

| Regression | Cause | Fix |
|---|---|---|
| In `peak`, query p99.9 rose from 30 to 190 ms | A moved tenant's newest run was read by range until its second query | Warm on arrival: 27 ms |
| After a crash of the hottest node in `peak`, query p99.9 was 20 s and the first query took up to 4.4 s | The pacer's rate never rose while it was idle, so it sat at its floor, and the gate charged each query like a tenant's first | The rate returns to 400 MB/s, and later queries cost a quarter: 5.0 s and 3.1 s. Not measured apart |

Both were found only by repeating the one-machine benchmarks.

## Still open

The first queries of a failed node's tenants wait for the bucket. 200 tenants need 66 GETs each, and the queries that were
held or arrive meanwhile about 30 each, against a limit of 5,500 a second. Fewer GETs need a layout in which one read serves
a small tenant's indexes, or a standby that keeps them cached.

The last change helped `peak`, but probably hurt here. The worst first query took 11 and 26 s in the two faults before it, and
10 to 44 s in the seven after it, with 419 reads a second throttled against 40. More queries in flight only share the same
read limit, and slow the warming that would end the backlog. The gate should narrow when the bucket throttles. That is not built.
