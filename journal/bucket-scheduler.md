# One scheduler for bucket requests

**Problem.** Five mechanisms limited bucket traffic: a pacer for merges and warming, a transfer window for each
priority, a window for tail reads, a delay after 503 responses, and a pause of merges after a takeover. Segments had none,
and no hedge counted against any of them. Each row below was a failing test first. Figures are on virtual time unless
they name real processes.

| Situation | Before | After |
|---|---|---|
| A 5 s outage, then a link of twice the commits' byte rate | Goodput 31% of the load; 2.8 times the link offered | 149%, as the backlog drains; 0.85 times |
| A takeover of 96 MiB at 100 Mbit/s | 5.2 times the bytes, 5.0 times the link's time | 1.00 and 1.06, also with segments of up to 8 MiB |
| 409 for both of two overlapping PUTs | The load was not committed | Full goodput at 1.07 PUTs a segment |

## The design

Every attempt needs a permit from one fair queue, keyed by class and tenant. Reads and writes have separate budgets.

| Signal | Limits | Rule |
|---|---|---|
| Latency | Bytes in flight | Each round trip multiplies the window by target latency over observed latency, at most by 4 |
| 503 | Requests in flight below the log | Each 503 removes one; each response adds the share that this limit tolerates |
| Starved I/O threads | The byte rate of cache misses, warming and merges | The old pacer's rule, as an allowance without a queue or timers of its own |

The overdue delays of this page were later replaced by [transfer progress](transfer-progress.md).

A client cannot see how far a PUT has come, so a lost attempt and a slow one look alike. The first needs a prompt resend, and
the second none. An overdue attempt therefore leaves the window, but three in a row stall the link, and each priority then
sends one attempt at a time. Small requests tell the two cases apart: if they are answered, the link is slow, and the delays grow.
A stream cuts its next segment only when the previous one was admitted, at a quarter of the window, so a resend is always a
small part of what the link carries.

| Alternative | Verdict |
|---|---|
| A retry budget of 10% of the delivered bytes | Bounds the waste, but an outage spends it, and the resends after the outage then wait. Not built |
| Overdue attempts stay in the window | After a partition, dead connections fill it until their timeouts. Not built |
| A fixed target latency | A store with 300 ms PUTs would get the smallest window. Not built |
| CPU starvation shrinks the window | One 4 MiB object in flight is already too much ([cold-takeover.md](cold-takeover.md)). Not built |
| Read a large segment as two ranges, to know its size | One more GET and round trip. Instead, a read assumes the recent size, and one byte is read before a hedge |

## Wrong guesses

| First version | Result | Fix |
|---|---|---|
| Queries count only the bytes of their own and higher priorities | On a slow link, checkpoints, warming and merges each got 2.7% of the queries' rate | Lower priorities count up to half the window: 24%, 12% and 12%, which are their weights |
| The store's latency is learned from any response during a stall | Requests that hung through the outage raised the target. Two nodes sent copies while the third starved on their shared link, with 1,361 records unconfirmed after 15 s | Such samples are ignored: 530. Copies are also judged against the lowest latency of the last minutes: under 20 |
| Every overdue attempt counts towards a stall | One stuck key stalled the node | Small duplicates do not count |
| A read of unknown size is hedged on the estimate | Segments that grew from 1 to 8 MiB were downloaded 1.87 times | The one-byte read: 1.00 |
| That read is sent when the attempt is overdue | 1,016 GETs for 600 segments | It first waits for the hedge's turn |
| Overdue delays follow the latency up to 30 s | Two simulated seeds took no commit for 12 and 24 s after their faults had ended | 2 s plus the size at 32 KB/s, a fixed delay for fencing, and at most 3 s of backoff after a 409 |
| Early probes are always sent | A link of 5% of the load carried 80% records | 84% without them |

The rest of that last loss is copies that were sent before the first late response. The test first measured 40 s, in which they
left 67%. It now measures 90 s, since nothing can recall those bytes.

## The request limit

The store rejects the log's requests as often as any others, so only a low share of 503 responses protects it. Three nodes
with unlimited queries and warming shared 1,500 reads a second with a recovery:

| Rule | Result |
|---|---|
| The limit is 0.3 over the square of a moving average of that share | 24% of all requests rejected |
| The same, with the limit's growth bounded in time | Worse for the recovery, and one node alone used 75% of the store's limit |
| Each 503 removes one request; same equilibrium | The limit is fully used; the recovery had 70% of its unloaded rate |
| **The same with 0.1, above a learned baseline** | 11 to 13% rejected at those nodes; the recovery had 82% |

The recovering node saw 18%, probably because virtual time serves it last within each millisecond. The baseline is the share
that a node sees while it is well below its limit, up to 10%. With it, `hostile` serves 4,300 reads a second after three minutes; by the
formula it would be about 200 without, which is also what a node gets in its first seconds there.

## Copies

A pair's gain is the share of the first PUT's latency that the copy saved. Comparing periods with and without copies would
measure the commit latency itself, but needs far more samples and slows the commits that it samples; it was not built. Counting
two 409s as a loss turned copies off on `hostile`, where they help. After a 409 only the newest PUT is replaced, so one is alone in
the end. Waiting for all others instead gave a p99 of 480 ms on `hostile`.

`flush_policy`, 15 nodes at 25,000 commits/s, p50 / p99 / p99.9 in ms:

| Profile | Before | PUT/s, GET/s, MB/s | After | PUT/s, GET/s, MB/s |
|---|---|---|---|---|
| `standard` | 64 / 108 / 127 | 754, 1,196, 232 | 63 / 107 / 128 | 757, 1,160, 232 |
| `slow` | 110 / 162 / 188 | 755, 1,179, 232 | 109 / 162 / 191 | 756, 1,170, 232 |
| Correlation 0.8 | 71 / 135 / 162 | 742, 1,344, 232 | 64 / 146 / 187 | 708, 1,696, 176 |
| Correlation 0.95 | 74 / 146 / 175 | 739, 1,382, 233 | 61 / 145 / 187 | 668, 2,169, 121 |
| `hostile` | 82 / 238 / 377 | 797, 1,084, 304 | 76 / 264 / 502 | 748, 1,375, 229 |

One correlated run is noisy. Four longer seeds at 0.8 gave a p99 of 136 to 149 ms against 139 to 143, and a p50 6 to 7 ms lower.

The tail on `hostile` is the price of progress under mutual conflicts: two chains of retries overtook a held write sooner than one
does. Hedges after 4.5 and 6.5 median latencies brought it down from 309 and 699 ms, and change nothing on `standard`.

## Real processes

Three nodes at 600 commits/s, a 4 s outage, and then 50 s behind a TCP proxy that capped all of them at twice the commits' byte
rate and forwarded the bytes of abandoned requests too. One run each; every audit was clean.

| | Goodput under the cap | Worst 5 s | Failed commits of 44,849 |
|---|---|---|---|
| 0.1 | 34% of the load; none after 25 s | 0 | 5,573 |
| Now | 108% | 80% | 0 |
| Now, with the simulator's limit instead of the proxy | 107% | 79% | 0 |

Commit p99 was still 5 to 11 s, and tenants that were being moved refused some attempts. An earlier build failed 110 commits in one of four
runs. After it, copies stop while checkpoints lack bandwidth, and hedges of bulk transfers wait longer. That lowered the duplicates only from
20 to 33% of the link to 17 or 18%.

Without a fault, three alternating pairs of `peak` on three nodes gave a commit p99 of 110 to 112 ms against 113 to 115 for 0.1, at the same bill.

## The successor's own tenants

With the hottest of three nodes killed on one 8-core machine, the other tenants' commit p99 rose far above 0.1's.

| Build | Their p99 in each run, ms | Slowest first commit, s | Slowest first query, s |
|---|---|---|---|
| 0.1 | 124, 120, 141 | 1.7, 1.6, 1.8 | 2.1, 2.7, 2.8 |
| This scheduler, without the gate on cold queries | 326 | 2.0 | |
| Tail reads bounded to 25 MiB, and an upload window of a second's traffic | 803, 134, 163 | 2.9, 1.8, 1.8 | |
| Cache misses also spend the CPU allowance, which restarts at 100 MB/s after a tail read | 114, 118, 344, 238 | 1.6, 1.7, 2.1, 1.9 | 3.5, 2.9, 4.2, 4.2 |

The first guess was the windows. On virtual time a burst of 20 MB delayed a neighbour by 152 ms, and by 89 with the larger window, but
real runs stayed bad. Samples of each thread then showed downloads of 460 MB/s just after the tenants opened, with three cores of I/O threads
and the machine nearly saturated; 0.1 reached 320 MB/s and 1.5 cores. In the last two runs of the last row, and the last of 0.1, the host
was about a fifth slower. So the fix is partial, and it delays the slowest first query.

## Still open

- A successor that is short of CPU time still delays its own tenants more than 0.1 did.
- A node cannot tell other nodes' queue on a shared link from the store's own latency. Under lasting overload the target latency rises.
- Nothing here has run on separate machines or against a cloud store.
