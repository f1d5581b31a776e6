# Repeated sections

**Problem.** The commit p99 of `peak` had been 114 ms since 0.1. Two copies of each segment and their probes took half of the request budget, so
segments were 40 ms apart. Both also relied on the simulator's independent latencies and early effects; see [the flush policy](flush-policy.md).

**Decision.** Each segment is sent once, and repeats the sections of the two slots before it that are not known to be stored.
[The protocol](../docs/protocol.md#append) has the rules. The copies and probes were deleted by the commit "Repeat unconfirmed sections instead of sending each segment twice";
its parent has them.

## The floor

A commit waits half an interval on average, then for the transfer, and then for the fastest of the PUTs that carry it. At $0.168 a million for the log, each of 15 streams has 55 PUTs
a second. A NumPy model of one stream with 1,667 commits a second gives these p99 values in ms, without timers or CPU time:

| A segment also carries | Probes | `standard` | `correlated` | Uploaded / committed |
|---|---|---|---|---|
| Nothing | none | 146 | 147 | 1.0 |
| The slot before | none | 106 | 118 | 2.0 |
| The slot before | 3 | 99 | 122 | 2.0 |
| Only the second slot before | none | 115 | 124 | 1.7 |
| **Both** | **none** | **98** | **112** | **2.8** |
| Both | 1 | 97 | 114 | 2.7 |
| Three slots | none | 98 | 111 | 3.1 |

A probe gains 1.5 ms on `standard` and loses 2 on `correlated`, so there is none. A third slot gains under 1 ms. So 98 ms is the floor of this design with 15 streams at this bill, before any process runs.

## Both designs, built

The `flush_policy` example: the real writers of 15 nodes on virtual time, Zipf traffic, 40 s. Latencies are p50 / p99 / p99.9 in ms. A range is of seeds 1 to 3, and the other rows are one run.

| | Copies and probes | Repeats |
|---|---|---|
| `standard` | 63 / 107 / 126-127 | 57 / 98-99 / 116-119 |
| `correlated`, one node for 600 s | 62 / 124-130 / 154-170 | 59 / 119-120 / 152-156 |
| `slow` | 109 / 162 / 191 | 108 / 161 / 185 |
| `hostile` | 76 / 261 / 405 | 62 / 128 / 217 |
| A tenth of the load | 65 / 113 / 131 | 57 / 103 / 121 |
| One commit a second on each node | 46 / 116 / 153 | 48 / 120 / 186 |
| The whole load on five nodes | 67 / 111 / 129 at $5.48 an hour | 60 / 101 / 123 at $6.52 |
| PUTs and GETs a second | 764 and 1,163 | 818 and 0 |
| The log's bill, an hour | $15.42 | $14.72 |
| Uploaded, of 115 MB/s | 232 MB/s | 324 MB/s |

40 s is too short for `correlated`, whose common delay changes every 200 ms: 15 nodes gave a p99 of 119 to 123 before, and 115, 116 and 129 after.

The first version had 54 PUTs a second from 1,500 records a second on, and gave 102 ms on `standard` and 112 on five nodes. The busiest nodes had large segments, so the budget now rises to 72 at 4,000 records.
With that first budget, one repeated section gave 58 / 109 / 133 at 232 MB/s.

Real processes: `peak --nodes 1 --tenants 50 --preload 5000 --duration 25` on four shared cores, three alternating runs with clean audits. The second build was an early one, with the first budget and some unrelated changes.
No run with 15 real nodes was made.

| | Copies and probes | Repeats |
|---|---|---|
| Commit p50 / p99 | 68-72 / 109-118 | 62-63 / 104-105 |
| $ a million commits | 0.186 | 0.171 |
| Commits a CPU-second | 1,887-2,245 | 2,145-2,304 |

The `node_share` example adds packs, checkpoints and a crash: one node of 15 without queries, 150 + 50 s, one run each. The second run also had the eight successors
of [few-successors.md](few-successors.md), which the first had not, and merged fragments every 40 packs.

| | Copies and probes | Repeats |
|---|---|---|
| Commit p50 / p99 / p99.9 | 65 / 108 / 125 | 61 / 106 / 125 |
| $ a million commits | 0.194 | 0.182 |
| All tenants open after the crash, and the longest commit | 1.66 s, 1.76 s | 1.40 s, 1.45 s |

On links of 100 Mbit/s (`nodes=3 commits=1200`, with a retention, 30 + 40 s, one run each), the steady p99 rose from 191 to 212 ms, and the longest commit of the takeover fell from 2.05 to 1.72 s.

## What processes add

With a constant store latency of 45 ms, the median commit should take 54.6 ms at 1,667 a second, and took 58.3. A lone commit took 48.5, and 2.0 on a store without latency.
So about 2 ms are two HTTP round trips on loopback, and about 1.5 ms are probably the simulator's timers, which round up to a millisecond. The log adds no timer of its own after the flush.
On a saturated host the same difference was 7.4 ms, so the rest of the old 8 ms was probably waiting for a CPU.

## Why checkpoints took half of `--request-budget`

The bound on uncovered records is 3 s of the node's own upload rate, which stands in for its successors' bandwidth. A low budget removes copies, so that rate and the bound fall, and more checkpoints then leave the log even less.
With `nodes=2 commits=3334 budget=1.8` (1,500 tenants, 40 + 30 s), a node made 26.7 checkpoints a second and had a p99 of 204 ms. With `assumed_link_mbit=1000` it made 1.2, at 116 ms, though it had only just reached its memory bound.
[An estimate of the link's capacity](link-capacity.md) has since replaced that rate.

## What it costs

- The log is uploaded 2.8 times instead of 2.1, and stored 2.8 times instead of once. A busy node's tail takes about 3.8 GB of the bucket instead of 1.4 (arithmetic).
- Twice as many keys are deleted, and S3 counts each as a write. A node then makes about 115 writes a second instead of 85 (arithmetic), so one partition carries about 30 nodes instead of 40.
- A takeover writes three seals instead of one. They are concurrent, and the lease wait now starts when the last section has been seen, one round trip earlier.

## The protocol

The model came first. It found no flaw in the design, and detects eight new mutations. Three points were not in the plan:

- **The end is not three consecutive seals.** A congested writer repeats nothing, so a slot after the end can hold a segment that no seal can replace. The rule is that none of the three slots can
  ever contain the end's section. For a stream without repeats that gives the same end as before, so there is one search.
- **Release 0.3.0 could end a repeating stream with one seal**, if it was paused during the upgrade. A flag in the stream's id does not work, since a node's stream outlives the upgrade. That release seals the
  end record before it uses an end, so the writer first stores a record that the release cannot read. This needs no request of its own, and no clock.
- **The append lease belongs to a section.** If a segment's lease covered the sections that it repeats, a lost second seal would let the writer confirm the end's section.

Readers work on sections, so replay needs no rule for repeated positions. Three adjacent sections are read from the same segment first, which downloads 1.2 copies instead of 2.8 (arithmetic).

## What failed

| Attempt | Result |
|---|---|
| Repeat whenever the link is not known to be congested | After the link fell to a twentieth of the load, goodput was 75% of it, against a required 80%. Repeats now also stop while an older slot is late. That costs 1 ms on `standard` and 3 on `hostile` |
| A pack every 48 slots, to keep one a second | The search for lost segments must probe as far as the next pack, and 14 sealers made 1,809 reads against a limit of 1,500. Packs stay at 24 slots, which takes 2% of the budget |
| Merge fragments every 40 packs, to keep the period | Two takeovers on a link of 2.7 Mbit/s exceeded 20 s, in a build that also hedged at once. The cause was not traced. By arithmetic 20 and 40 need equally many ranges at the peak, so 20 stays |
| Hedge a lone commit at once | A store without latency got twice the segments. The empty segment now waits a quarter of the median |
| Read in groups of three on every stream | A tail of 8 MiB segments without repeats was downloaded 1.25 times on a slow link. The order now changes only if the search has seen a repeat |

Two older faults appeared. After a delete, an idle link counted as congested until the next PUT, so a lone commit got no hedge. And `verify` read the listed keys of a live stream one at a time, more slowly than the writer now deletes them.

Fragments are still merged. Without that, packs would upload 0.4 times the data less, but eight successors would read up to 3,200 ranges instead of about 240 (arithmetic).

## Quiet commits under throttled reads

A commit after a quiet period needs a read of the end record, which took up to 11 s while 80% of the reads got 503. A successful conditional PUT of that record proves the same, so after 0.4 s the writer also raises the record over the section.
`quiet_writer_waits_for_no_stalled_read_of_its_end_record` holds every read, and requires 0.5 s. With real processes, the longest of 90 such commits took 0.6 s.
