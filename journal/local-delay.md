# The wait for a thread is no congestion of the link

## Problem

At full size, [five nodes on empty caches](restarts-and-corpus-at-full-size.md) acknowledged a fraction of their capacity, with thousands of queued reads and few GETs. The guess was that busy I/O threads shrink the congestion window.

## Trace

One node shows it within a minute: `--cores 4 --memory-limit 3GiB --cache-limit 2GiB` on two pinned cores, 600 tenants, 800,000 rows, and `lantern bench customer --reuse-data --skew 1 --warm-up 0 --duration 50 --rate 5000`.
Its commits fell to 188 a second and its GETs to 14, while it refused 14,000 attempts a second at the gate `checkpoints`.

A patched build logged the windows, and for each request the time from its wake-ups to its polls, its *local delay*. In a run in which other processes took half of the two cores:

| Seconds of load | Window of reads | Mean latency of the commits' reads | Its local delay | GETs a second |
|---|---|---|---|---|
| 0 | 433 MB | 53 ms, of other reads | 0 | 140 |
| 12 | 265 MB | 1,121 ms | 977 ms | 305 |
| 21 to 66 | 16 to 71 kB | 210 to 919 ms | 127 to 794 ms | 7 to 18 |

So the guess was right. The window of uploads never shrank, and the link never counted as stalled. The profile of the I/O threads is flat, so there is no hot spot to remove.

## Options

| Option | Verdict |
|---|---|
| Subtract the local delay for all classes | Tried. The window stayed open, but 33,960 of 250,000 commits failed, against 35,047. Queries, warming and merges then kept about 100 downloads on the I/O threads, and commits waited 8 s in the sockets. The shrinking had been their only limit |
| Ignore samples while `count_backlogged_io_threads` is positive | Not built. It is 0 with one I/O thread, and misses a task that waits in the CPU queue |
| A floor of requests for commits and checkpoints | Not built. On a slow link it would queue them ahead of the log |
| Run requests as tasks of the reactor, ahead of the I/O pool's queue | Tried. Alone, the window still reached its floor. With the chosen option, the commit p50 was 1,172 against 469 ms and the p99 3.8 against 5.4 s, in one run |
| **Two windows by one rule. Only that of queries, warming and merges counts the local delay** | Chosen. Without a local delay they are equal |

Timeouts, hedges and the admission of queries still use whole latencies, since they concern how long a request takes.

## Measurements

The machine was shared, with a load average of 45 to 170 on 32 cores. The node above got 6,000 commits a second for 50 s, with both builds side by side, and they swapped cores after each run. The old build was the new one with the subtraction turned off.

| | One window | Two windows |
|---|---|---|
| Acknowledged commits a second | 2,973, 2,725, 3,760, 481 | 4,397, 4,214, 4,232, 4,853 |
| Failed commits, of 299,821 | 123,003, 104,316, 72,210, 191,390 | 11,691, 15,975, 23,135, 2,710 |

## A second loop: the memory of checkpoints

I expected that this would also let a joining node relieve the first. It did not, because [checkpoints ran one at a time](bugs/checkpoints-ran-one-at-a-time-on-a-full-ledger.md) on a full ledger.
Here the load lasted for 75 s, and a node of four cores started after about 33 s. Both columns have the two windows. Only the second run of each column directly followed the other's.

| | One checkpoint beyond the ledger | A sixteenth of the ledger |
|---|---|---|
| Acknowledged commits a second | 3,668, 3,160 | 5,993, 5,978, 4,284 |
| Failed commits, of 450,385 | 114,279, 164,500 | 59, 986, 51,540 |

**The second fix is partial.** In its third run, the first 16 handovers again stayed closed for about 30 s. That build logged no waits, so the cause is not traced.
The permits are granted in order, so a handover probably still waited behind other tenants' builds, of which a large one runs alone. Letting handovers go first is the next thing to try.

A further run of the first column lasted for 90 s, and failed 202,695 of 540,147.

| Guess or option | Result |
|---|---|
| Handovers are slow because of long chains of reads, or for lack of CPU time | Wrong. Their builds mostly ran for under a second, after a wait of up to 37 s for memory |
| Four more checkpoints at a time, of any size | Tried. 147,114 commits failed, and builds still waited for 30 s, because hundreds of them need under 2 MB and take about 0.4 s each |

## Costs, and what stays open

At 1,667 commits a second on two cores, no request failed. The builds ran side by side, and the one on the first pair of cores always used less CPU time: the old one in the first and third runs.

| | Before | With both fixes |
|---|---|---|
| Commit p99, ms | 110, 109, 114 | 110, 112, 121 |
| Query p99, ms | 190, 245, 351 | 206, 213, 1,217 |
| Commits a CPU-second | 1,675, 1,380, 1,316 | 1,567, 1,541, 1,260 |

I did not trace the slow queries of the last run. Under the overload, over half of the queries still fail, and over four fifths without the second node.
No node was declared failed in these runs, so they do not explain that symptom. [At full size](customer-in-the-final-check.md), five nodes now carry the commits, but that symptom remains.
