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
