# The flush policy

Copies and probes were later replaced by [repeated sections](repeated-sections.md).

The goal is a p99 of at most 140 ms at 25,000 commits/s for about 800 PUTs a second, with room left
for CPU queueing. One PUT alone has a p99 of 132 ms on the `standard` profile, and a commit also
waits for the next flush and for all earlier segments, so batching alone cannot reach it.

All figures come from `cargo run --release -p lantern-log --example flush_policy`: the real writers
of 15 nodes on one simulated bucket, 3,000 tenants, Zipf 1.0, 4.6 KB records, 60 s of virtual time.
They contain no CPU time, checkpoints or trims, and timers are rounded up to 1 ms. Latencies are
p50 / p99 / p99.9 in ms. Each row is one run of seed 1; seeds 2 and 3 of the default gave a p99 of 109.

## A budget instead of an interval

Copies and probes compete with more frequent segments for the same dollars. So the policy has one
request budget, and the interval follows from what a segment has recently cost. That also makes the
comparison fair: every row below costs $15.30 an hour.

| Mechanisms | `standard` | `slow` | Correlated | PUT/s | GET/s | MB/s |
|---|---|---|---|---|---|---|
| Pipelining only | 66 / 158 / 215 | 128 / 271 / 351 | 57 / 153 / 219 | 848 | 0 | 117 |
| Immediate retry alone | 66 / 147 / 169 | 128 / 240 / 296 | 58 / 141 / 185 | 848 | 0 | 117 |
| Probes alone | 61 / 152 / 215 | 110 / 263 / 353 | 61 / 158 / 235 | 676 | 2,153 | 117 |
| A hedge after one median, alone | 67 / 141 / 170 | 128 / 234 / 276 | 63 / 150 / 187 | 847 | 35 | 173 |
| Two copies at once, alone | 66 / 128 / 157 | 122 / 199 / 230 | 67 / 141 / 173 | 839 | 127 | 232 |
| Retry and probes | 60 / 137 / 175 | 110 / 224 / 299 | 61 / 145 / 175 | 676 | 2,151 | 117 |
| Retry, probes, hedge after one median | 63 / 120 / 147 | 111 / 204 / 245 | 65 / 142 / 173 | 721 | 1,620 | 166 |
| Probes and two copies | 64 / 109 / 134 | 110 / 164 / 191 | 70 / 139 / 172 | 754 | 1,196 | 231 |
| **All three, with two copies (default)** | **64 / 108 / 127** | 110 / 162 / 188 | 71 / 135 / 162 | 754 | 1,196 | 232 |
| The same with three copies | 75 / 121 / 136 | | | 781 | 883 | 347 |

Requests and bytes are those of `standard`. In the correlated column, 80% of the variance of the
latency is common to all requests and changes over about 200 ms.

- I expected a delayed hedge to beat sending everything twice, and it does not. The copy that takes
  effect first gets the 200 and the other a 412, which proves nothing, so a late copy helps only if it
  overtakes the first one's *effect*.
- Copies make the effect early and probes observe it early, which is why they gain more together
  (49 ms) than apart (30 and 6).
- Two copies also halve the number of segments. The tail bound counts segments, so at light load that
  should halve the checkpoints that it forces. I did not measure this.
- With correlated latency the default gains only 6 ms at p99 over an immediate retry alone, and loses
  13 ms at p50. One run in that column has only about 300 independent samples of the common part;
  an earlier run on five nodes had one copy with probes ahead, at 127 against 137. **The gain rests on
  the simulator's independent latencies and on its uniformly distributed point of effect.** Measure
  again on a real store.
- Probe schedules matter little: three probes gave a p99 of 111, and seven or nine gave 106 for more
  than twice the reads. Five leave three quarters of the bucket's read limit free.

## Latency against the bill

| Budget of a node, PUT/s | Latency | $/hour |
|---|---|---|
| 15 | 110 / 210 / 232 | 4.73 |
| 30 | 85 / 141 / 163 | 8.30 |
| 45 | 71 / 119 / 139 | 12.16 |
| **41 to 58 (default)** | 64 / 108 / 127 | 15.29 |
| 90 | 55 / 95 / 118 | 24.31 |
| 150 | 51 / 88 / 110 | 40.51 |

| Load with the default | Latency | $/hour |
|---|---|---|
| 2,500 commits/s | 66 / 114 / 135 | 11.60 |
| 2,500 commits/s, one copy and no probes | 64 / 145 / 171 | 11.58 |
| 15 commits/s | 40 / 77 / 112 | 0.60 |
| None | | 0 |

The light budget is lower so that checkpoints fit under $15 an hour at a tenth of the load.

## Pipeline depth

| Depth | Latency |
|---|---|
| 1, with no other mechanism | 91 / 8,127: the busiest node cannot move its bytes |
| 1 | 71 / 209 / 295 |
| 2 | 64 / 109 / 131 |
| 8 and 64 | 64 / 108 / 127 |

The default is 64, for a hot tenant's 90 segments a second and for stalled slots.

## Segment size and blobs

One node with its usual load, and one more tenant. The latencies are those of the other tenants.

| That tenant | Setting | Latency | PUT/s |
|---|---|---|---|
| 20,000 commits/s | 256 KiB segments | 78 / 154 / 188 | 389 |
| | **1 MiB** | 75 / 153 / 196 | 105 |
| | 4 MiB, or no limit | 108 / 167 / 222, 108 / 169 / 198 | 51 |
| A 33 MB record every 2 s | Inline | 69 / 425 / 466 | 52 |
| | **As a blob** | 64 / 109 / 130 | 52 |

Segments that are far ahead of the budget are sent once, so a hot tenant's bytes are not doubled.

## A failing bucket

On `hostile` the default gives 82 / 238 / 377, and one copy without probes 90 / 530 / 737. The first
version had a p99 of 1 to 2.8 s there. Three changes removed that:

| Change | p99 afterwards |
|---|---|
| Only 503 counts as overload, from 25% on; four immediate retries | 1,588 |
| A 409 does not lengthen the backoff: it comes from our own other copy | 332 |
| A failed copy is retried even while two earlier ones hang | 233 |

Under real overload each slot in flight retries on its own. With 3,000 dedicated streams of depth 64,
the benchmark did not finish in 15 minutes. Streams now keep two slots in flight while the bucket
throttles, and take the throttle ratio from the whole process instead of learning it one by one.
