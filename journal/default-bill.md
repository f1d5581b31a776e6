# Holding the default bill

## Problem

The cap is $0.19 a million commits, which is 63.3 PUTs a second for each of 15 nodes. The eight-node model cost $0.191 to $0.195, and `customer` at full size $0.200 in a run with faults.
The log [spent what checkpoints left](link-capacity.md) of their allowance. But a node that exceeded the allowance never paid for that, and GETs were not counted.

## Where the requests go

The first column is from the counters of the full-size run between 120 and 600 s, before its faults. The others are from a trace of the system calls of two nodes with the model's traffic, for 60 s.
A cell has the requests a second of one node. A figure in parentheses is an estimate.

| | Full size | Node 1 | Node 2 | Why it stays |
|---|---|---|---|---|
| Segments | (53.5) | 52.9 | 51.1 | Each PUT a second is worth 0.5 ms of the p99 |
| Resends after a 503, and hedges | (0.5) | 0.4 | 0.4 | Without resends, the model below is 0.3 ms slower and saves 0.2 |
| Packs | 2.3 | 2.2 | 2.1 | [Fewer were tried](fewer-packs.md) |
| Manifests, runs, row files, dead marks and trims | (5.5) | 8.1 | 4.7 | The bounds on the tail set the number of checkpoints |
| Version records | 0 | 1.3 | 1.4 | Only a tenant's first checkpoint writes one |
| The end record | (0.5) | 0.5 | 0.5 | Its lag is what a loss can hide |
| LISTs | 0.3 | 0 | 0 | Sweeps |
| GETs, of which 12.5 cost one PUT | 4.7 | 3.3 | 25.4 | Mostly warming and a sweep. One a second is the member list |

I expected to find useless polls or listings, and found none. Trims every 10 s instead of 2 would gain 0.2 ms, and delay erasure.

**The steady state at full size cost $0.189.** The rest of the $0.200 was the GETs that refilled caches after the faults.
Short runs pay for one-time work instead: every tenant's first checkpoint, and a sweep of all manifests 100 s after the start.

## Decision

All requests other than the log's count against the allowance, and the log's share of it may be negative. The log gives up at most the size of the allowance, which is 15% of its segments at the peak and nothing on a quiet node.

| Option | Verdict |
|---|---|
| A lower fixed rate for the log | It would slow every workload for the sake of the most expensive one |
| No bound on what the log gives up | A recovery reads 400 GETs a second on one node, which would take over half of its segments |
| A debt that the log repays later | Not built. It would hold the cap across faults, but keep commits slower for minutes after each |
| The moving average of 20 s that there was | By arithmetic, it adds 2% to a run in which checkpoints begin, and carries a preload into the measurement. It is now 5 s |

## Measurements

One 32-core AMD EPYC machine, **one run each**, with an allowance of one PUT for 200 records. `peak` had 15 nodes and ran for 20 + 80 s.

| | Build | $ a million | PUTs and GETs a second | Commit p50 / p99 ms |
|---|---|---|---|---|
| `peak` | Before | 0.189 | 932 and 130 | 62.2 / 105.1 |
| | After | 0.190 | 932 and 187 | Void: 64.1 / 127.7, with a generator lag of 51 ms whose cause is unknown |
| `peak` on `correlated` | Before | 0.189 | 934 and 129 | Void: 78.0 / 276.5. The host withheld 799 CPU-seconds |
| | After | 0.189 | 933 and 122 | Void: 68.0 / 140.9. It withheld 787 |
| The eight-node model | Before, three earlier runs | 0.191 to 0.195 | 503 to 505, and 62 to 177 | 61 / 103 to 104 |
| | After | 0.189 | 487 and 189 | 61.2 / 105.2 |

I expected $0.187, which one node has on virtual time. The excess of up to $0.003 is probably the lag of the average, and bursts on one node that exceed what its log may give up.
That left no margin, so the allowance is now one PUT for 220 records. By arithmetic that saves $0.0023 and costs 0.4 ms. **This last step was measured only on virtual time.**

The goal of a p99 of 100 ms is missed, and holding the cap costs the model about 1.5 ms.

## What did not lower the p99

A Python model of one stream with 1,667 commits and 52.5 segments a second, without CPU time, gave these p99 values in ms:

| Variant | `standard` | `correlated` | Verdict |
|---|---|---|---|
| None | 100.0 | 121.9 | So the log alone takes 100 ms at this bill |
| The first hedge after 1.6, 2 or 3.5 medians instead of 2.5 | 99.9, 100.0, 100.0 | 121.5, 121.8, 121.9 | Hedges are under 1% of the PUTs and bytes. They are for stalled requests |
| One repeated section | 108.2 | 127.9 | It would upload 0.75 times the data less |
| Sections that are 23% smaller | 98.9 | 120.6 | See below |
| Repeats stop at a slot that is 3 medians old instead of 2 | 99.7 | 116.8 | See below |

**Compression.** Zstandard at level 1 saved 17% of real sections of 120 KB, and 14% in pieces of 10 KB, which are closer to the batches that have their own checksums. It ran at 155 to 207 MB/s on a busy machine.
So it would take 0.7 to 0.9 ms before each PUT to save 0.8 ms of transfer, and add over 20 µs to each commit. Uploads would fall from 7.3 to about 6.7 times the data, and still miss the goal of 5. It was not built.

**A later stop of repeats** was built as an experiment. The real writer on virtual time gained only 1 ms on `correlated` (119 to 118, one node for 300 s), probably because its estimate of the median follows the common delay, which the Python model's does not.
The goodput on a link that falls to a twentieth of the load dropped from 84% to 79%, below the required 80%. Stopping only if no PUT has succeeded for one median kept the 84% and gained nothing.

## CPU time

Batches of forwarded commits [were rejected](peer-message-streams.md) twice, also [aligned with the flush](commit-groups.md): a node sends one peer a commit every 8 ms, so a batch has one commit unless it waits. Messages that are ready together already share a write.

The largest item of our own on the I/O threads that no commit needs is `bound_key_downloads`, with 0.6% of the CPU time at full size. It counts an unapplied record of 4.6 KB as 18 ids that may be patched, and so also requests applies that the bound does not need.
An exact count would remove both, but would move those applies into the next query of each tenant. A longer interval would weaken the bound on takeovers. Neither was built.
