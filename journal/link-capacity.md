# The link's capacity, and who gets the requests that it saves

## Problem

A node keeps at most as many uncovered records as one successor downloads in 3 s. It took its own mean upload rate for that successor's bandwidth. That rate measures the load:
a node at the peak uploads 40 MB/s, whatever its link. A lower `--request-budget` lowered the rate further, so the node checkpointed more often and left the log even fewer requests.
[Repeated sections](repeated-sections.md) found that with two nodes on virtual time. With 15 real nodes and $13.50 an hour, checkpoints took about a fifth of the budget, and commit p99 was 132 ms.

## Options

| Estimate | Verdict |
|---|---|
| The mean rate over 6 s | What there was |
| Test transfers | Not built. They cost requests and bytes, and [congest a slow link](bugs/transfer-tests-congest-the-link.md) |
| The congestion window over the latency | Not built. The window grows only while it is in use, so it measures the load too |
| One upload's size over its latency | A true lower bound. But on a saturated link each of many uploads is slow, so the estimate would fall and cause more checkpoints there |
| All bytes that were completed during one upload, over its latency | No bound: a run of 16 MiB that ends during a PUT of 20 ms would show 800 MB/s |
| **The bytes of one upload and of those that it contains in time, over its latency** | Chosen. It is a lower bound, and close to the capacity of a saturated link |

The estimate is the highest such rate of the last 8 to 16 s, where the old one kept 30 s. A busy node uploads a pack of some MB twice a second, so it needs no traffic of its own.
On a fast link it shows roughly one connection's 90 MB/s, which is enough: the bound ends at 256 MiB.

## The floor of the latency

A NumPy model of one stream with 1,667 commits a second and two repeated sections has no CPU time and no timers. It gives these p99 values in ms:

| Segments a second | `standard` | `correlated` |
|---|---|---|
| 50 | 99.4 | 117.6 |
| 55.6 | 96.3 | 114.1 |
| 62.5 | 92.8 | 110.7 |
| 55.6, with one repeated section | 105.2 | 120.2 |
| 55.6, if a transfer took no time | 92.4 | 110.0 |
| 55.4, sent sooner while two sections are unconfirmed | 96.6 | 113.0 |
| 55.4, sent sooner while fewer are | 96.7 | 115.2 |

I expected a flush that depends on the unconfirmed sections to gain 1 or 2 ms. It gains nothing. The only means is more segments, at 0.5 ms for each PUT a second.
$0.19 a million are 63 PUTs a second for each of 15 nodes, and packs, checkpoints, trims and end records take 8 to 10 of them.

## Who gets the saved requests

`customer` at full size already cost $0.19, so a higher fixed rate for the log would exceed that there. Instead, checkpoints and merges have an allowance of one PUT for 200 records, and the log spends what they leave.

The first version charged them to a larger budget of the whole node, of which the log kept at least 82%. At the peak that is the same rate. But it also changed the rate of quiet streams, and of a log without a node, for no gain.

## Measurements

`peak` with 25,000 commits a second on one 32-core AMD EPYC machine, 20 + 80 s, one run each. **The second build had that first version of the budget, and [a pack every 48 slots](fewer-packs.md), which was withdrawn** and is worth about 0.6 ms by the model.
The host made the CPUs wait in some runs, which the last column shows.

| | Build | Commit p50 / p99 ms | $ a million | Checkpoints a second | Uploaded / committed, with hedges | Seconds of waiting |
|---|---|---|---|---|---|---|
| 15 nodes, `standard` | Before | 62.7 / 106.5 | 0.196 | 52 | 5.83 | 49 |
| | After | 61.0 / 102.9 | 0.186 | 28 | 5.35 | 3 |
| 15 nodes, `correlated` | After | 65.6 / 129.9 | 0.186 | 24 | 5.38 | 151 |
| 15 nodes, `--request-budget 13.5` | Before | 70.5 / 131.6 | 0.144 | 66 | 5.21 | 1 |
| | After | 67.0 / 117.4 | 0.142 | 17 | 5.09 | 89 |
| 5 nodes, `--request-budget 9` | After | 70.1 / 114.1 | 0.100 | 71 | 5.87 | 4 |

The runs end before the oldest tenants are due for their age, so a longer one has more checkpoints. The gain of each change by itself was not measured.

**All four goals were missed:** 100 and 125 ms without a budget, and 115 and 105 ms with one. With $13.50, each window of 5 s in the last 50 s had 112 to 117 ms; the earlier ones still paid for the preload's checkpoints.
On five nodes a segment with its repeats has about 1 MB, which takes 11 ms to upload, and memory bounds the uncovered records.

## What it costs

- A node with a moderate load now keeps up to 256 MiB uncovered if its link is fast, where it kept as little as 37 MB. A takeover replays more, and the known issue of a link that suddenly becomes slower applies to such a node too.
- Runs are larger. `restore_of_a_long_replay_fails_no_commit` then failed: a node without a disk cache read a run of several MB in one GET at 4 Mbit/s, and timed out. It now reads [ranges](whole-objects-in-ranges.md).

## Flow control was not built

Refusing commits once the uncovered records exceed 6 s of the estimate would bound a takeover after a saturated link. But a tenant that writes at 36% of its link reaches about that much during each checkpoint, by arithmetic, and
must get no refusal. The estimate is also only a lower bound, so it cannot tell a slow link from slow checkpoints. The issues of slow links have another common cause: an attempt that is overdue counts as lost, since nothing reports
its progress. Counting the bytes that each connection has taken would replace the overdue delays, the one-byte reads and the transfer tests.
