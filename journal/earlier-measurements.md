# Measurements of earlier builds

These figures were taken while 0.1 to 0.4.0 were developed. [The benchmarks](../docs/benchmarks.md) describe the present build.
Sections differ in their build, and a command is that of its section's commit. Commits up to `c840d98` are version 0.1, and figures from them have not been repeated since.

## The eight-node model

This is `customer` scaled to one machine of 32 AMD EPYC cores: 1,600 tenants, 4.6 million chunks and 13,333 commits/s. Release builds of 0.3.0 and `b151712d` ran alternately,
three times each, and a cell has the three runs in order. No run is void, but the host withheld 223 CPU-seconds from the first run of `b151712d`.

```sh
lantern bench customer --nodes 8 --node-cpus 0-2/3-5/6-8/9-11/12-14/15-17/18-20/21-23 --tenants 1600 --skew 1.15 --preload 4600000 --rate 13333 \
    --warm-up 130 --duration 90 --skip-audit --node-flags '--cores 3 --cache-limit 5GiB --memory-limit 2500MiB' --profile-settings '{"max_reads_per_second": 2933}'
```

| | 0.3.0 | `b151712d` |
|---|---|---|
| Commits a CPU-second | 1,115; 1,102; 1,152 | 1,736; 1,690; 1,903 |
| Commit p50, ms | 68; 69; 68 | 61; 61; 60 |
| Commit p99, ms | 113; 114; 112 | 103; 104; 104 |
| Query p50, ms | 6.4; 6.6; 6.2 | 3.9; 3.9; 3.5 |
| Query p99, ms | 69; 83; 69 | 306; 42; 25 |
| Query p99.9, ms | 158; 171; 158 | 1,546; 298; 150 |
| $ a million commits | 0.173; 0.171; 0.174 | 0.195; 0.193; 0.191 |
| Uploaded / committed bytes | 6.1; 6.3; 6.1 | 5.8; 5.9; 5.1 |
| The same with hedges | 7.1; 7.3; 7.2 | 7.7; 7.7; 7.0 |
| Most runs in one tenant | 14; 16; 15 | 9; 9; 9 |

No request failed and no reply had a violation; the runs had no final read. The median of commits a CPU-second rose 1.56 times, which **misses** the target of 2.5.
The query p99 misses its target of 20 ms, the bill its cap of $0.19, and uploads their target of 5 times the data.

## `customer` at full size

The load is 25,000 commits/s and 2,500 queries/s on 40 million chunks in 3,000 tenants. Each of 15 nodes is a virtual machine in one of three zones, whose process is pinned to four AMD EPYC cores
and has `--memory-limit 11GiB --cache-limit 23GiB`. There are 18 simulator shards and five generators, and the network adds about 2 ms to a round trip. A request fails after 30 s of retries.
This is **one run** of `7f4c7542`, built with the profile `experiment` and frame pointers. The generators' p99 lag was 5 ms together, but 12.5 ms for one of them, which voids its sixth of the latencies.

| Seconds | Event | Commit p50 / p99 ms | Query p50 / p99 ms | Failed commits | Failed queries |
|---|---|---|---|---|---|
| 0-120 | A step to the peak | 69 / 152 | 7 / 176 | 0 | 0 |
| 120-550 | No fault | 67 / 125 | 6 / 78 | 0 | 0 |
| 550-610 | The same, in the tenth minute | 69 / 141 | 8 / 122 | 0 | 0 |
| 610-700 | The largest tenant's owner crashes, and returns after 30 s | 71 / 181 | 9 / 1,335 | 0 | 0 |
| 700-790 | The second largest tenant's owner pauses for 30 s | 69 / 205 | 7 / 1,466 | 0 | 0 |
| 790-880 | The zone of the largest tenant's owner is down | 74 / 979 | 133 / infinite | 0 | 28,670 (13%) |
| 880-940 | It has returned with its disks | 72 / 778 | 13 / 19,661 | 0 | 193, none after 19 s |
| 940-1000 | No fault | 72 / 338 | 9 / 408 | 0 | 0 |

There was no violation in 25 million commits and 2.5 million reads, and no final read. The slowest tenant committed 1.8 s after the crash, and 3.4 s after the pause and after the loss of the zone.
From 305 to 605 s the nodes used 16.0 cores, which is 1,570 commits a CPU-second, moved no tenant, changed 1.6 roles a minute, and downloaded 136 MB/s. The whole run cost $0.20 a million commits,
and uploaded 7.3 times the committed data with hedges. The largest resident memory was 1.02 times the limit.

These targets are **missed**: a commit p99 of 120 ms, a query p99 of 30 ms, 2,000 commits a CPU-second, $0.19, uploads of 5 times the data, and one role change a minute.
The first query of the slowest tenant took 5.1 s after the crash and 6.4 s after the pause, against targets of 4 and 6.

## Profile-guided optimization

`scripts/build-optimized.sh` trains the compiler on two workloads. At `b151712d`, its executable made 14 to 19% more commits a CPU-second than `cargo build --release`: 1,995; 2,061; 1,988 against 1,677; 1,755; 1,739.
Each pair ran side by side on a busy machine, with the command below. All other figures on this page are without it.

```sh
lantern bench customer --executable FILE --nodes 1 --tenants 100 --skew 1.15 --preload 100000 --duration 30 --skip-audit --node-flags '--cores 3'
```

## The main job on one machine

Fifteen nodes, the S3 simulator (in memory) and the load generator share one virtual machine: 32 AMD EPYC vCPUs,
125 GiB, Linux 6.18, on a host with other tenants. Each node sizes its pools for 4 cores. The workload is `peak`:
25,000 commits/s and 2,500 hybrid queries/s on 3,000 tenants, with default settings and the `standard` profile.
[benchmarking.md](../docs/benchmarking.md) defines each figure. Latencies are p50 / p99 / p99.9 in ms. No run had a violation.

```sh
cargo build --release
scripts/benchmark-suite.py SCENARIO --flags='--duration SECONDS'
```

### Against the previous release

`942bb28` and `4e462dd` ran alternately, three times each, on an otherwise idle machine. A cell has the range of the three runs. The host's speed
varies by about 20% from hour to hour, so CPU figures compare only between alternating runs. A run is **void** if the
generator's p99 lag exceeds 10 ms; none of these was.

```sh
scripts/benchmark-suite.py 'kill-hottest --duration 35 --fault-at 20 --fault-duration 10 --audit-rows 20'
```

| The hottest node is killed | `4e462dd` | `942bb28` |
|---|---|---|
| Its tenants | 1 | 7-56 |
| Their slowest first commit and first query, s | 1.32-1.40, 1.79-2.02 | 1.55-1.68, 1.83-2.23 |
| Commit p50 / p99 of the whole run | 68 / 117-119 | 68-69 / 120-125 |
| Other tenants' commit p99 | 112-114 | 112-114 |
| Query p50 / p99 of the whole run | 2.8-3.1 / 132-190 | 3.3-3.6 / 249-1,236 |
| Commits a CPU-second | 2,206-2,527 | 1,996-2,058 |
| $ a million commits | 0.179-0.182 | 0.201-0.209 |
| Uploaded / committed bytes | 3.34-3.39 | 3.56-3.72 |
| Stored / live bytes at its end | 3.98-4.07 | 4.19-4.29 |
| The worst tenant's recall | 0.987-0.993 | 1.000 |

No commit failed, and each run ended with a clean audit from empty caches. The correctness fixes of `942bb28` cost 15% of the commits a CPU-second and 14% more in bucket requests, by the medians.
Its hottest node kept more tenants, whose queries wait for the takeover; why it did was not traced.

`fcd640f` and `4e462dd` also ran alternately, three times each: `peak` for 30 s without a fault or a final read, and the two
[models for one machine](../docs/benchmarking.md#models-for-one-machine) through a crash and a pause. No commit failed, and no answer was wrong.

```sh
lantern bench WORKLOAD --duration 75 --fault kill,pause --victim hottest --fault-at 15 --fault-duration 15 --fault-gap 15 --audit-rows 20
```

| | | `4e462dd` | `fcd640f` |
|---|---|---|---|
| `peak` | Commit p50 / p99 / p99.9 | 68-70 / 113-116 / 137-154 | 68-69 / 113-114 / 132-164 |
| | Hybrid query p50 / p99 / p99.9 | 3.2-4.3 / 13-19 / 22-69 | 3.3-3.8 / 15-18 / 115-207 |
| | Commits a CPU-second | 2,148-2,299 | 1,935-2,087 |
| | Largest node's memory, GB | 1.3-1.5 | 1.3-1.5 |
| `customer` | Slowest first commit after the crash, and the pause, s | 1.5-1.6, 3.1-4.4 | 1.5-1.7, 3.1-3.3 |
| | Commit and query p99.9, s | 3.9-4.1, 4.0-9.6 | 3.8-10.6, 11-22 |
| | Runs with a failed query | 0 | 1 |
| `documents` | Slowest first commit after the crash, and the pause, s | 1.4-1.6, 3.2-3.3 | 1.6-1.7, 3.4-4.4 |
| | Commit and query p99, s | 1.2-1.3, 18-29 | 1.2-1.4, 18-21 |
| | Runs with a failed query | 3 | 3 |

These runs are shorter than the log's tail, so they include few checkpoints; the [steady bill](#one-nodes-share-on-virtual-time) is $0.185.
The tail and its packs also take space: in the same scenarios, version 0.1 cost $0.21 a million commits and stored half as much.

### Fewer nodes, and a budget

`c840d98` and `ba87915` ran alternately, three times each, without the final audit. A cell has the range of the runs that were not void: three,
unless their number follows in parentheses. Latencies are the commits' p99 in ms.

```sh
whole='--rate 25000 --tenants 3000 --preload 500000'
scripts/benchmark-suite.py --flags=--skip-audit \
    "peak --nodes 5 $whole --duration 40 --node-flags '--cores 6 --memory-limit 8GiB'" \
    "peak --nodes 1 --node-cpus 0-15 $whole --duration 20 --request-timeout 10 --node-flags '--cores 16 --memory-limit 24GiB'" \
    'correlated --duration 15' "peak --duration 15 --node-flags '--cores 4 --segment-copies 1'" \
    "tenth --preload 50000 --duration 20 --node-flags '--cores 4 --request-budget 6'"
```

| | `c840d98` | `ba87915` |
|---|---|---|
| The whole peak on five nodes: $ a million, p99 | 0.165-0.167, 121-124 | **0.087-0.089**, 118-120 (2) |
| On one node of 16 cores: commits/s, cores used | 14,500, 10.1-10.7 (2) | 23,100, 11.3 (1) |
| Its $ a million, and failed commits | 0.34-0.35, 152,000 (2) | 0.22, 8,259 (1) |
| Fifteen nodes, latencies correlated by 0.7: p99 | 137-141 (2) | 129-142 |
| Fifteen nodes, one copy of each segment: p99 | | 138-145 |
| A tenth of the load: $ an hour, p99 | No budget: 14.4-14.5, 118-119 | A budget of $6: 3.4, 271-294 |

The void run on five nodes had a p99 of 149 ms, and those on one node 13,300 and 18,600 commits/s. **One node does not carry the peak**, and
costs more than five. The budget was underspent, perhaps because its 20 s averages still held the preload; the
[steady figure](../docs/sizing.md#the-request-budget) is from virtual time only.

### Targets

This table has the targets and figures of version 0.1. A `peak` row gives the worse of two runs, and every other row is a single run. Those of 15 to 32 s ran without the final
audit, and include fewer merges. Rows marked * ran beside a compiler at low priority.

| | Target | Measured | Met | Scenario, seconds, commit |
|---|---|---|---|---|
| T1 | 75 / 140 / 300 | 70 / 116 / 142 | yes | `peak`, 120, `7cab01b` |
| | uniform traffic * | 75 / 130 / 211 | yes | `uniform`, 20, `4a0e6aa` |
| | moving hot set | 70 / 118 / 260 | yes | `moving`, 20, `60b1f6b` |
| | TLS and tokens | 71 / 120 / 302 | p99.9 missed | `secured`, 15, `b83af1b` |
| | `slow`: p99 260 * | 116 / 172 / 212 | yes | `slow`, 20, `4a0e6aa` |
| T2 | $0.25 a million | $0.210: 947 PUT/s, 1,251 GET/s | yes | `peak`, 120, `7cab01b` |
| | $15 an hour at a tenth of the load * | $14.40, at 73 / 122 / 147 | yes | `tenth`, 20, `4a0e6aa` |
| T3 | 4,000 commits a CPU-second, queries off | 3,735 | **no** | `commits-only`, 20, `4a0e6aa` |
| | 2,500 with queries | 1,743 (`uniform` *: 2,873) | **no** | `peak`, 120, `7cab01b` |
| T5 | hybrid query p50 3, p99 13 | 3.7 / 16.4 | **no** | `peak`, 120, `7cab01b` |
| T7 | recall@10 0.95 | 0.998; worst tenant 0.987 (synthetic, unfiltered) | yes | `peak`, 120, `7cab01b` |
| T8 | 20,000 commits/s on one tenant: p99 200; neighbours 300 | 81 / 185 / 219; neighbours 71 / 127 / 191 | yes, on 5.7 cores | `hot-tenant`, 20, `4a0e6aa` |
| | normal latency 15 s after a brown-out * | within 7 s (void: the generator lagged) | yes | `brown-out`, 32, `4a0e6aa` |
| T10 | uploaded at most 5 times the committed bytes, hedges aside | 3.69 times | yes; [not at full size](#separate-machines-t11) | [`churn --nodes 3`](#churn-on-two-million-rows), 420, `7cab01b` |
| | stored at most 1.5 times the live bytes after settling, request ids aside | 1.44 times (1.87 under load) | yes | the same |

T3 and T5 depend on the host. In three alternating 40 s runs of `peak` at a quieter hour, a build close to `b339102` did 2,323 to 2,437
commits a CPU-second, with queries at 2.9 to 3.0 and 12.0 to 13.2 ms. `ed82038` did 1,952 to 2,296, at 3.2 to 3.5 and 13.0
to 16.6 ms. The profile is flat; [the journal](cpu-time.md) has the roofline.

The sections below have T4, [T5 to T7](#search) on one large tenant, the [idle bill](#idle-tenants) of T2, and
[T11](#separate-machines-t11). T1 depends on the simulator's independent request latencies; see the figures for correlated ones below.

### Highest rates within T1

These rows and plots are from `08d9e72` and `60b1f6b`. [More nodes](#more-nodes) has later ones on separate machines.

| | Holds T1 | Next step measured |
|---|---|---|
| The whole machine, with queries | 25,000/s | 37,500/s: 73 / 149 / 1,602. At 50,000/s, 12% of commits fail |
| One node on two cores, with queries | 5,000/s, at 78 / 123 / 136 | not measured |
| One node on two cores, commits only | 10,000/s, at 77 / 139 / 186 | 14,000/s: 3% refused |

The one-node rows (`one-node --rate RATE`, `08d9e72`) have a p50 2 to 3 ms above the target. The plots combine
single runs of `08d9e72` and `60b1f6b` with the baseline's.

![Commit latency against offered load](images/latency-load.png)
![Commit latency against the bucket bill](images/latency-bill.png)

### Takeover (T4)

Five faults of each kind in one `peak` run at `bfc99a5` (the partitions at `4a0e6aa`), each run with a clean audit from
empty caches. The times are the worst tenant's, from the fault, in seconds. The failed node owned 99 to 350 tenants.

| Fault | First commit, each time | First hybrid query, each time | Target | Other tenants' worst p99 (target 300 ms) |
|---|---|---|---|---|
| SIGKILL of the hottest node | **2.17**, 1.85, 1.60, 1.79, 1.61 | **3.29**, 3.12, 2.58, 3.20, 2.91 | 3 and 4: met | 131 ms |
| 30 s SIGSTOP | **3.79**, 3.57, 3.40, 3.76, 3.54 | 5.22, 4.14, 4.58, **6.47**, 5.43 | 5 and 6: **query missed** once | 120 ms |
| Partition from peers, bucket and clients | 3.56, 3.57, **3.67**, 3.46, 3.40 | 3.48, 6.74, **8.13**, 7.00, 4.21 | 5 and 6: **query missed** three times | 146 ms |

The query is one extra probe for each tenant, which queues with the tenant's held queries. On a busy tenant its time is
probably that of working off this backlog on a cold cache, and not that of the first answer.

```sh
scripts/benchmark-suite.py --flags='--warm-up 5 --repeat-faults --fault-gap 6 --audit-rows 100' \
    'kill-hottest --fault-at 8 --fault-duration 7 --duration 70' \
    'pause --fault-at 3 --fault-gap 4 --duration 170' \
    'partition --fault-at 5 --fault-duration 8 --duration 72'
```

![Latency and goodput through the crash of the hottest node](images/takeover.png)

### Churn on two million rows

`lantern bench churn --nodes 3 --duration 420 --settle 150 --audit-rows 20 --node-flags "--cache-limit 5GiB"` at
`7cab01b`: three nodes' share of the load on a virtual machine of 8 cores, once. Commits took 68 / 113 / 135 ms, and the
audit was clean. The T10 rows above are from this run. The 30-minute runs are on [separate machines](#separate-machines-t11).

## The log alone, on virtual time

The real writers of 15 nodes on the simulated bucket, with 3,000 tenants and 4.6 KB records. Virtual
time makes these figures independent of the hardware, and leaves out CPU time, checkpoints and trims,
so they are a lower bound for commit latency and cost. A row is one run of 40 s, unless it says otherwise.

```sh
cargo run --release -p lantern-log --example flush_policy -- FLAGS
```

| Case | Flags | p50 / p99 / p99.9 ms |
|---|---|---|
| 25,000 commits/s, Zipf, seeds 1 to 3 | | 57 / 98-99 / 116-119 |
| A tenth of the load | `--commit-rate 2500` | 57 / 103 / 121 |
| The whole load on five nodes | `--node-count 5` | 60 / 101 / 123 |
| `correlated`: one node's share for 600 s, seeds 1 to 3 | `--profile correlated` | 59 / 119-120 / 152-156 |
| `slow` | `--profile slow` | 108 / 161 / 185 |
| `hostile` | `--profile hostile` | 62 / 128 / 217 |

The first row makes 818 PUTs a second and no GETs, for $14.72 an hour; on five nodes the bill is $6.52. Each segment repeats the unconfirmed
records of the two before it, so the log uploads 324 MB/s for 115 MB/s of records. [The journal](repeated-sections.md) compares the alternatives.

## One node's share on virtual time

One real node carries its share of 25,000 commits/s and 250 queries/s on 3,000 Zipf tenants, with checkpoints and merges, and
then crashes. The other nodes start idle, and the cluster's bill is that node's times their number. CPU time is left out. These figures predate repeated sections.

```sh
cargo run --release -p lantern-node --example node_share -- queries=250 warm_up_seconds=150 seconds=60 ARGUMENTS
```

| Arguments | Commit p50 / p99 / p99.9 ms | $ a million | Checkpoints/s on the node |
|---|---|---|---|
| `nodes=15`, the worst of three seeds | 65 / 111 / 134 | 0.185 | 1.4 |
| `nodes=5`, 50 + 30 s | 71 / 111 / 131 | 0.085 | 13.2 |
| `correlation=0.9` * | 64 / 148 / 188 | | |

Rows with * ran for 20 + 25 s without queries. Every commit is a blind write.

| Takeover | All open | Commit p99 / longest |
|---|---|---|
| `takeover_reads=700`, three seeds | 1.4 s | 1.2 to 1.3 / 1.4 to 1.8 s |
| `takeover_link_mbit=100` * | 1.9 s | 1.6 / 2.3 s |
| The same with `nodes=3 commits=5000` * | 1.4 s | 1.6 / 1.9 s |
| A saturated link: `nodes=3 commits=3000 queries=0 link_mbit=100 takeover_link_mbit=100`, 100 + 50 s, four runs | 1.5 to 1.8 s (two runs) | 1.7 to 1.9 / 1.9 to 2.2 s; in one run, 2 of 13,000 failed |

In the first row, 14 nodes take 200 tenants with a full tail. Its GETs include the retries after a 503, but no probes of new segments.

| GETs | Three seeds |
|---|---|
| The log, the manifests and the member list | 1,210 to 1,430 |
| Those and the runs, until all tenants are open | 1,850 to 2,030 |
| All in the first 12 s, with queries, checkpoints and the collection of the old stream | 5,400 to 6,300 |

Of the 217 queries in those seconds, 9 to 28 failed; none is retried.

## Commits beside PostgreSQL and SlateDB

One node's share of `peak` without queries: 1,667 commits/s to 200 tenants, after a preload of 10,000 rows instead of
33,333. `lantern bench` sends the same commits to every system, to the peers through an adapter. A cell is the median of
three alternating 20 s runs, with the worst in parentheses. The machine (32 cores of an AMD EPYC) was shared, at a load
average of about 50 to 170. Lantern is commit 3aad6bb.

```sh
benchmarks/commits/run.py --lantern target/release/lantern --flags='--preload 10000'
```

| System | p50 ms | p99 ms | Commits/s | Commits a CPU-second | PUT/s | $ a million |
|---|---|---|---|---|---|---|
| **Lantern** | 69 (70) | 115 (116) | 1,670 (1,663) | 4,055 (3,082) | 65 (66) | 0.22 (0.22) |
| SlateDB 0.18, 800 ms flush | 467 (472) | 887 (899) | 1,671 (1,665) | 3,303 (2,381) | 222 (222) | 0.67 (0.67) |
| SlateDB, 10 ms flush, no rate limit | 76 (96) | 269 (281) | 1,671 (1,662) | 1,404 (1,267) | 898 (915) | 2.70 (2.74) |
| PostgreSQL 18.6, pgvector 0.8.1 HNSW | 157 (7,852) | 726 (9,667) | 1,670 (1,159) | 227 (213) | | |
| No vector index, shared tables | 8 (972) | 51 (2,963) | 1,683 (1,670) | 796 (751) | | |
| No vector index, tables for each tenant | 4 (4) | 35 (48) | 1,668 (1,661) | 776 (716) | | |

The bucket is the simulator's `standard` profile with a fifteenth of its rate limits (233 writes/s), except in the third
row. Lantern also sent 83 other requests a second, and SlateDB at most 5. The last row has other seeds than the rest.

| System | Durable on | Does | Does not |
|---|---|---|---|
| Lantern | The bucket | Edges both ways, request ids; vector, text and attribute indexes at checkpoints | |
| SlateDB | The bucket, one database for each tenant | Stores the row as bytes, and two keys for each edge | Index vectors, text or attributes; record request ids |
| PostgreSQL | One local disk, with fsync | GIN, edges both ways and optionally HNSW (16-bit, for each tenant), in the commit | Replicate, index attributes or record request ids |

- PostgreSQL without a vector index normally acknowledges much sooner than Lantern, because it waits for a local disk.
- HNSW needs about 7 cores at this rate, so its latency here depends on the other load. Two of its three runs are void by
  the generator's lag (11 and 19 ms at p99): use only its CPU figure.
- PostgreSQL's CPU time leaves out the adapter's 0.3 to 0.6 cores. SlateDB runs inside the adapter, so its figure includes
  HTTP and JSON, as Lantern's does. The adapter alone used 0.32 cores in one short run, against 0.5 in the second row,
  so that row's gap to Lantern in CPU time is not evidence about the two storage engines.
- Runs this short leave out later background work: PostgreSQL's checkpoints and most of its vacuums, SlateDB's memtable
  flushes, compactions and most polls (set to 60 s), and Lantern's larger merges.
- Replies are checked, but no run ends with an audit. [The journal](peers.md) has the tuning.

## Client libraries

One call at a time against one node on loopback, with `--profile none`. A row has 1 KB of text and a 768-dimension vector, so 1,000
rows are 5.2 MB. A cell is the median latency / the client's mean CPU time for one call, in ms, including building the request and
decoding the vectors of the reply. Each is the median of three runs; the worst run's CPU time is in parentheses. The machine (32 cores
of an AMD EPYC, Python 3.11, Node.js 20) was shared and saturated, so unchanged code varied by up to a factor of two.

```sh
lantern dev --nodes 1 --profile none &
.tools/python/bin/python scripts/benchmark-clients.py http://127.0.0.1:7700    # after scripts/test.sh lint_clients
```

| Call | Python, blocking | Python, asyncio | TypeScript |
|---|---|---|---|
| Commit 1 row | 55 / 1.3 (1.3) | 54 / 1.4 (1.8) | 55 / 2.1 (2.1) |
| Commit 1,000 rows | 83 / 20 (24) | 83 / 22 (25) | 106 / 31 (34) |
| Search, 10 rows | 1.4 / 0.47 (0.56) | 1.6 / 0.54 (0.74) | 3.9 / 1.7 (1.9) |
| Scan, 1,000 rows | 34 / 17 (21) | 34 / 17 (22) | 55 / 43 (52) |

A small commit spends nearly all of its time waiting for the node. The TypeScript figures come from a new process for each run, and
include its compiler and garbage collector threads. The Rust client is not timed separately.

`load` saved 50,000 such rows at 14,000 to 17,000 a second in Python (Arrow, pandas and lists; 20 to 34 µs of client CPU time a row) and 18,000 in
TypeScript, and 1,000 rows in 0.2 to 0.3 s. That is one run each, against three nodes with the `standard` profile on a saturated machine.

## Every operation and query type

One tenant through the whole engine, without HTTP, at three sizes. A row has a 768-d vector, 1 KB of text, 1 to 5 citations and an edge
from one hub, so the largest hub has a million edges. The tenant has 2 to 4 runs, overwritten rows and up to 500 rows in its memtable.

```sh
cargo run --release -p lantern-tenant --example operations -- --rows 1000000
```

Warm figures are the median CPU milliseconds of one thread over up to 200 requests whose blocks are in the memory cache, reply encoding
included. They come from one run on a 32-core AMD EPYC VM that other work kept at a load of 60 to 80; repeated runs differed by up to
a factor of two. Peak heap and the cold columns are for 1,000,000 rows. A cold figure is a single request on an empty cache, in
simulated time at the `standard` latencies, without CPU time.

| Query | 1,000 rows | 100,000 | 1,000,000 | Peak KiB | Cold ms | Cold GETs |
|---|---|---|---|---|---|---|
| get 1 row | 0.02 | 0.03 | 0.04 | 7 | 220 | 10 |
| get 100 rows | 0.42 | 1.39 | 1.40 | 379 | 269 | 111 |
| search: vector | 0.12 | 0.65 | 0.75 | 170 | 303 | 84 |
| search: text | 0.07 | 0.49 | 1.15 | 206 | 384 | 36 |
| search: hybrid | 0.42 | 1.71 | 2.30 | 216 | 416 | 104 |
| search: hybrid, permission filter, graph step | 0.48 | 2.87 | 2.74 | 338 | 606 | 160 |
| search: hybrid, limit_per, highlight | 0.68 | 2.62 | 2.53 | 219 | 523 | 120 |
| count: one document | 0.01 | 0.03 | 0.07 | 132 | 173 | 14 |
| count: `$in` on an array, 1/8 of the rows | 0.01 | 0.02 | 0.06 | 131 | 197 | 11 |
| count: range on 25 values, half of the rows | 0.01 | 0.03 | 0.11 | 131 | 229 | 12 |
| count: range on unique values, half of the rows | 0.02 | 0.24 | 0.92 | 132 | 163 | 10 |
| count: range on unique values, 100 rows | 0.01 | 0.06 | 0.11 | 132 | 254 | 16 |
| count: `$in` with 1,000 ids | 0.39 | 1.53 | 3.10 | 297 | 203 | 12 |
| count: `$reachable` in 3 hops | 0.09 | 0.24 | 0.29 | 132 | 683 | 62 |
| group_by 25 values | 0.01 | 0.15 | 0.89 | 133 | 245 | 10 |
| group_by document | 0.02 | 0.95 | 6.33 | 557 | 180 | 15 |
| scan 100 by id | 0.33 | 0.55 | 0.47 | 398 | 190 | 15 |
| scan 100 by a unique value, filtered | 0.40 | 1.22 | 1.34 | 399 | 445 | 118 |
| scan 100 by a repeated value | 0.39 | 0.41 | 0.74 | 398 | 337 | 18 |
| scan one document by a unique value | 0.15 | 0.16 | 0.22 | 177 | 208 | 14 |
| edges of one row | 0.01 | 0.02 | 0.02 | 11 | 241 | 13 |
| edges: 100 of the hub | 0.17 | 0.28 | 0.23 | 97 | 189 | 13 |
| edges: hub to one row | 0.13 | 0.49 | 0.31 | 56 | 371 | 22 |
| traverse 3 hops | 0.23 | 0.49 | 0.91 | 170 | 951 | 110 |
| traverse: 100 rows of the hub | 0.43 | 0.83 | 0.60 | 394 | 395 | 21 |
| traverse: through all rows of the hub | 5.08 | 599 | 5,717 | 111,092 | 19,274 | 601 |

A commit's figure includes the read that applies it to the snapshot, which a busy tenant shares among many commits. The last three rows
are single measurements.

| Commit | 1,000 rows | 100,000 | 1,000,000 | Peak KiB |
|---|---|---|---|---|
| upsert a chunk with its edges | 0.12 | 0.20 | 0.17 | 52 |
| patch | 0.11 | 0.17 | 0.18 | 68 |
| patch_where, one document | 0.45 | 0.67 | 0.69 | 360 |
| upsert_edge | 0.08 | 0.10 | 0.11 | 25 |
| delete_edges | 0.07 | 0.09 | 0.10 | 22 |
| delete | 0.08 | 0.11 | 0.12 | 55 |
| delete_where, one row | 0.10 | 0.20 | 0.38 | 153 |
| delete the hub | 0.34 | 0.47 | 0.46 | 76 |
| index the attributes of 1,000 rows | 4.86 | 4.17 | 3.39 | 1,389 |
| drop a field | 0.19 | 0.22 | 0.15 | 16 |

A traversal *through* a hub has to follow the edges of every neighbor. One that *ends* at the hub's neighbors reads only what its limit needs.

### Through a hub, under writes

```sh
cargo run --release -p lantern-tenant --example graph
```

The tenant has 1.5 million chunks with 2-d vectors and 12 words each, and an entity with 100,000 edges. Before each query, 100 chunks have
their row, their edges or both rewritten. Figures are CPU milliseconds, as the range of three seeds on a 32-core VM at a load of about 100.

| Query | Median | p99 |
|---|---|---|
| Count within `$reachable` from the entity | 6.1 to 6.5 | 7.8 to 8.5 |
| Hybrid search with that filter | 12.1 to 12.8 | 16.8 to 17.0 |
| Traversal to the entity and on to 50 chunks | 2.8 to 3.0 | 3.8 to 4.2 |
| The same, with a filter that 0.1% pass | 8.4 to 10.5 | 12.0 to 14.0 |
| A top-level `$reachable` through 75,000 documents to every chunk | 97 to 142 | |

On an idle machine at `4e11f59`, the hybrid search has a median of 6.5 to 6.9 and a p99 of 9.6 to 10.9, in three runs of one seed.
The first such query on a node has no [hints](../docs/engine.md#edges): the count then takes 69 to 86 ms, and the top-level filter 0.9 to 1.5 s.

## The engine alone, on virtual time

One node without HTTP on the in-memory bucket, `standard` profile, running `churn` without queries.
Requests and bytes do not depend on the hardware. Each row is 30 minutes and 180 s of settling at `22ab37e`, without hedges
and request ids. `--scale-down` divides the rows and the rate alike, which raises both ratios a little.

```sh
cargo run --release -p lantern-bench --example engine -- --simulated-clock --churn \
    --warmup-seconds 10 --seconds 1800 --settle-seconds 180 FLAGS
```

| One node's share of | Flags | Uploaded / committed | With settling | Stored / live, settled |
|---|---|---|---|---|
| 2 million rows | `--rows 133000 --scale-down 2` | 3.82 | 3.85 | 1.45 |
| 40 million, Zipf | `--rows 2700000 --scale-down 3` | 4.44 | 4.91 | 1.46 |
| The same on a full cache | `--rows 2700000 --scale-down 10 --cache-gib 12` | 6.05 | 6.11 | 1.50 |
| The largest tenant | `--rows 4700000 --tenants 1 --commit-rate 2900 --scale-down 20 --cache-gib 64` | 4.66 | 5.02 | 1.47 |

## S3 simulator

An open-loop stream of 1,500 PUT/s for 8 s on the `standard` profile, whose model gives a p50 of 45 ms and a
p99 of 128 ms plus the transfer time. One run each, on a shared 32-core AMD EPYC virtual machine.

```sh
cargo run -p lantern-s3sim --example measure_capacity -- ENDPOINT 1500 OBJECT_SIZE 8
```

| Storage | Object size | p50 / p99 ms | Simulator's cores |
|---|---|---|---|
| `--in-memory` | 1 KB | 47 / 128 | 0.4 |
| `--in-memory` | 400 KB (600 MB/s) | 51 / 134 | 1.4 |
| `--no-fsync` | 1 KB | 47 / 129 | 1.0 |
| `--no-fsync` | 400 KB (600 MB/s) | 82 / 1,200 | 2.7 |

The machine's load average was about 50. One disk does not keep the latencies accurate at 600 MB/s, and at a
load average above 100 memory did not either (p50 about 1 s), so use shards for such a rate.

## Search

One tenant without concurrent writes, top 10, 500 queries sent one at a time. The machine was a 32-core
AMD EPYC with AVX-512, shared with other work at a load of 50 to 150, so **CPU times vary by up to 3×
between runs and warm p99 is mostly scheduling delay**. Each cell lists every run. The engines took turns,
except at a million rows, where there were only two runs (one of pgvector) and they overlapped.

```sh
benchmarks/search/run.sh target/release/lantern results.jsonl --rows 100000 --queries 500
benchmarks/search/plot.py recall.png results.jsonl
```

Add `--cold-queries 30` for T6, and `--vectors passages.f32` for real embeddings. A row has about 1 KB of Zipf
text and a 768-d vector. *Latent* vectors form 200 overlapping clusters in 48 dimensions, plus noise. *Real*
ones are all-mpnet-base-v2 embeddings, computed in bfloat16 by `benchmarks/search/embed.py`, of 24-word passages
from Debian's `linux-doc-6.1`, `python3.11-doc` and `dict-gcide`. Queries are held out.

### T5: vector search beside pgvector

This comparison and the next are from before `ed82038`, and were not repeated after later changes to the search code.
Lantern is a `lantern serve` process over HTTP, with default settings and the runs that its own compaction
left. The peer is PostgreSQL 18.6 with pgvector 0.8.1 (default HNSW, all in shared buffers) over a Unix socket.
CPU time is the server's, for each query.

| Rows | Lantern recall | Lantern CPU µs | pgvector `ef_search`, recall | pgvector CPU µs | Ratio of medians (target 2) |
|---|---|---|---|---|---|
| 10,000 latent | 1.0 | 365, 448, 650 | 80, 0.997 | 2,101, 2,545, 2,670 | 5.7 |
| 100,000 latent | 0.992 to 0.996 | 421, 510, 619, 1,544 | 160, 0.992 | 3,196, 3,339, 3,501 | 5.9 |
| 1,000,000 latent | 0.996 to 0.998 | 959, 2,743 | 640, 0.984 | 19,246 | 7.0 for the worse run |
| 100,000 real | 0.983 to 0.985 | 1,269, 1,893, 2,073 | 80, 0.987 | 4,437, 4,865, 5,236 | 2.6 |
| | | | 40, 0.966 | 1,936, 2,632, 3,322 | 1.4, at a lower recall |

![Recall against median latency for Lantern and pgvector](images/search-recall.png)

### T5: BM25 beside tantivy

Both run in the benchmark's process, on one run or one segment without deletions, with 2 to 4 terms. Lantern's
time includes parsing the JSON request and reading the ids of the ten rows; tantivy 0.27 returns document numbers.

| Rows | `match` | Lantern CPU µs | tantivy CPU µs | Lantern p50 µs | tantivy p50 µs |
|---|---|---|---|---|---|
| 10,000 | `any` | 87, 93, 107 | 31, 35, 46 | 77 to 88 | 24 to 35 |
| 100,000 | `any` | 141, 161, 161 | 115, 146, 157 | 124 to 141 | 75 to 101 |
| 1,000,000 | `any` | 666, 803 | 987, 1,019 | 568 to 608 | 577 to 590 |
| 1,000,000 | `all` | 403, 413 | 318, 345 | 217 to 228 | 207 to 241 |
| 1,000,000 | `phrase` | 861, 1,076 | 535, 666 | 285 to 505 | 85 to 115 |

The target, no slower than tantivy, is **met only for `any` at a million rows**. It is missed by about 10% at
100,000 rows and by 2.7× (60 µs) at 10,000. Over HTTP and on unmerged runs, `any` takes 1,312 and 1,676 µs at a
million rows.

### T5 and T6: one tenant of a million rows

Over HTTP, on the `standard` profile, in one run at `bfc99a5` while builds and tests loaded the machine. A hybrid search returns whole rows.

| Query | p50 ms | p99 ms | GETs | Target |
|---|---|---|---|---|
| Warm hybrid | 3.6 | 27 | | 5 / 20: **p99 missed** in this run |
| Warm hybrid, 10% filter | 5.3 | 46 | | 5 / 20: **missed** in this run |
| Warm vector, filter on another topic | 7.0 | 116 | | |
| Cold vector | 411 | 564 | 117 | 430 / 650: met |
| Cold hybrid | 427 | 474 | 132 | 430 / 650: met |

Each cold query goes to a new process with an empty cache, which reads the manifest and then opens the released tenant
with a conditional write while it reads the indexes. There are 30 in a run, so p99 is the slowest.

### T3: CPU time of a search on 1.5 million rows

One tenant of nine runs, without HTTP, after a minute of churn and with no commits meanwhile. Either filter passes an eighth
of the rows. Two runs on an 8-core virtual machine, each the median of the last three passes, in CPU ms:

```sh
cargo run --release -p lantern-bench --example engine -- --simulated-clock --churn --tenants 1 \
    --rows 1500000 --commit-rate 2900 --warmup-seconds 1 --seconds 60 --search-count 1000
```

| Search | No filter | Query filter | Top-level filter |
|---|---|---|---|
| Hybrid (the target of 3 is **missed**) | 4.0, 3.7 | 4.0, 4.0 | 4.9, 4.9 |
| Text | 1.9, 1.7 | 1.9, 1.6 | 2.3, 2.0 |
| Vector | 2.2, 1.8 | 2.5, 2.1 | 2.8, 2.2 |

### T7: recall@10

Default settings, against a brute-force search, 256 queries. The filters keep a random share of the rows, or
one of 16 topics that the query does not belong to. All values here meet the target of 0.95.

| Rows | No filter | 50% | 10% | 1% | 0.1% | Another topic |
|---|---|---|---|---|---|---|
| 60,000 real, loaded over HTTP | 0.986 | 0.986 | 0.994 | 1.0 | 1.0 | 0.999 |
| 60,000 real, one topic at a time | 0.983 | 0.985 | 0.991 | 1.0 | 1.0 | 0.998 |
| 60,000 real, 60% overwritten | 0.985 | 0.989 | 0.996 | 1.0 | 1.0 | 0.998 |
| 20,000 real, one run | 0.981 | 0.994 | 0.997 | 1.0 | 1.0 | 0.999 |
| 9,000 real, one run | 0.993 | 0.998 | 1.0 | 1.0 | 1.0 | 1.0 |
| **A million** latent, over HTTP | 0.997 | 0.996 | 0.995 | 0.999 | 1.0 | 0.995 |
| 100,000 in isotropic clusters, 60% overwritten | 1.0 | 1.0 | 1.0 | 0.999 | 1.0 | 0.994 |
| 100,000 of uniform noise, 60% overwritten | 0.998 | 1.0 | 1.0 | 1.0 | 1.0 | 0.999 |

Each row is one run of `search-benchmark` with `server` or `library merged|topics|overwritten`, at `83edeac` or later;
the last two are from before `ed82038`. Cold vector queries on a million rows had a recall of 1.0 (30 queries). Hybrid
results agreed with `"exact": true` to at least 0.992 (40 queries a run; the synthetic text is unrelated to the vectors).

### A search page

Milliseconds through HTTP and the Python SDK, for 50 requests of each kind, one at a time. One warm node with `--cores 4` and no bucket delay ran `af525bf`
without LTO, on a busy 32-core AMD EPYC (load average 17 to 33). Vectors have 128 dimensions, and times span ten years. The percentage of an `$elemMatch` is
that of its candidate rows. `$match total` is the first text query after each round's commits; later ones take under 1 ms on the node.

| Request | 1,000 rows: median | maximum | A million rows: median | maximum |
|---|---|---|---|---|
| `$match total` | 1.4 | 14 | 9.4 | 26 |
| `$match facets` | 0.9 | 5.2 | 5.0 | 9.1 |
| `edges` | 0.8 | 1.5 | 1.3 | 5.4 |
| `edges, edge_filter` | 0.8 | 1.6 | 1.0 | 3.8 |
| `traverse` | 1.0 | 4.3 | 1.2 | 7.5 |
| `traverse, edge_filter` | 1.0 | 1.8 | 1.1 | 1.7 |
| `vector.id` | 1.4 | 2.4 | 2.7 | 4.7 |
| `text, snippets` | 1.0 | 1.8 | 2.0 | 3.7 |
| `count, $elemMatch on 0.3%` | 1.0 | 7.8 | 29 | 44 |
| `text, $elemMatch on 0.3%` | 0.8 | 1.3 | 4.5 | 9.1 |
| `count, $elemMatch on 30%` | 3.6 | 5.4 | 1,918 | 2,922 |
| `text, $elemMatch on 30%` | 1.8 | 6.0 | 4.5 | 11 |
| `text` | 1.0 | 7.5 | 2.0 | 7.6 |
| `text, offset 10` | 0.9 | 12 | 2.0 | 11 |
| `text, offset 1000` | 0.7 | 1.6 | 3.4 | 6.0 |
| `text, boost of 365 days` | 2.1 | 3.6 | 12 | 20 |
| `text, boost of 7 days` | 1.6 | 4.0 | 12 | 23 |
| `vector` | 1.4 | 2.5 | 2.0 | 3.1 |
| `vector, boost of 365 days` | 3.4 | 5.5 | 15 | 162 |
| `vector, boost of 7 days` | 3.7 | 7.8 | 59 | 152 |
| `hybrid` | 1.6 | 5.7 | 3.2 | 4.9 |
| `hybrid, boost of 365 days` | 2.9 | 8.7 | 8.5 | 15 |
| `hybrid, boost of 7 days` | 4.2 | 9.2 | 73 | 149 |
| `hybrid, explain` | 1.6 | 3.1 | 3.4 | 9.1 |
| `patch, set` | 5.3 | 13 | 5.5 | 52 |
| `patch, increment` | 5.4 | 56 | 5.5 | 130 |
| `1,000 rows, set` | 6.3 | 14 | 7.0 | 104 |
| `1,000 rows, add` | 18 | 35 | 34 | 46 |
| `1,000 rows, remove` | 17 | 45 | 25 | 55 |

```sh
lantern dev --nodes 1 --profile none -- --cores 4 &
scripts/benchmark-search-features.py http://127.0.0.1:7700 --rows 1000000
```

### Ranking quality

nDCG@10 on the 225 queries of the Cranfield collection (Cleverdon and colleagues), with all-MiniLM-L6-v2. The
reference figures are those of bm25s 0.3.18, an exact vector search and their fusion; they were not rerun here.

| | BM25 | Vector | Hybrid |
|---|---|---|---|
| Lantern, the same after a checkpoint, a compaction and a takeover | 0.375 | 0.395 | 0.425 |
| Reference | 0.376 | 0.395 | 0.424 |

```sh
python benchmarks/search/embed.py cranfield "$LANTERN_TEST_EMBEDDINGS" "$LANTERN_TEST_DATA"
cargo test -p lantern-tenant --test engine cranfield -- --ignored --nocapture
```

### Indexing in place, prefix and fuzzy

Build `af525bf` without LTO, on one node of `lantern dev` with the `standard` bucket, through HTTP. The 32-core machine was busy, with a load average of 15 to 45.
A row has a `body` of 120 words from a Zipf distribution over 300,000, a `title` of 8, and 64 dimensions. One client types four words of 25 Cranfield questions,
a query for each character. Latencies are in ms; those of a million rows are the ranges of three runs with different questions.

| Query | 1,000 rows: p50, p99 | A million rows: p50 | p99 |
|---|---|---|---|
| Without patterns | 0.5, 1.6 | 0.8 to 0.9 | 2.1 to 4.1 |
| `prefix` | 0.5, 1.1 | 6.8 to 9.2 | 25 to 31 |
| `prefix` under `all` | 0.6, 1.6 | 6.7 to 7.4 | 22 to 23 |
| `fuzzy` | 0.6, 1.4 | 5.2 to 7.2 | 27 to 32 |
| Both | 0.6, 1.5 | 13 to 15 | 35 to 45 |
| The field's first query with a pattern | 72 | 32,000, including three timeouts | |

Stored words add 245 bytes to a row, or 18% to this tenant, and double the CPU time of loading it. Without such queries a run has 2 more bytes.

| Indexing in place, one run each | 1,000 rows: until active | A million rows: CPU time |
|---|---|---|
| `title` | 0.8 s | 69 s |
| The vector field | 0.8 s | 100 s |
| Another `language` for `body` | 1.0 s | 265 s |

The `PUT` took 0.1 to 0.2 s. Each CPU time includes analyzing the stored words of `body` again, which later builds merge instead. A tenant is indexed on one core at a time.

## One tenant's heaviest requests

`scripts/benchmark-isolation.py` runs each load against a new node with `--memory-limit 1GiB --cores 4`, while a neighbour commits and reads, on a
new connection each time. T9 allows 1,178 MiB of resident memory, and the neighbour a p99 of 200 ms for commits and 50 ms for queries.
Each load ran once at `0c7752e`, three at a time on separate cores of an idle machine. No request of the neighbour failed.
In a load of a few seconds, its p99 is its slowest request.

| Load | Peak MiB | Commit / query p99 ms | Load | Peak MiB | Commit / query p99 ms |
|---|---|---|---|---|---|
| `create_large_schemas` | 798 | 118 / 5 | `read_nested_bulk_patch` | 238 | 49 / 1 |
| `delete_by_array_operands` | 261 | 60 / 1 | `read_nested_changes` | 492 | 75 / 3 |
| `index_arrays_under_long_key` | 377 | 110 / 8 | `read_old_changes` | 313 | 119 / 14 |
| `index_distinct_terms` | 822 | 90 / 15 | `read_past_positions` | 926 | 133 / 6 |
| `index_empty_rows` | 445 | 109 / 12 | `scan_many_rows` | 739 | 72 / 15 |
| `index_names_under_long_key` | 381 | 116 / 5 | `scan_nested_objects` | 731 | 97 / 2 |
| `keep_connections_open` | 534 | **296 / 376** | `scan_uneven_stored_rows` | 395 | 85 / 8 |
| `keep_long_polls_open` | 206 | 91 / 7 | `search_many_terms` | 768 | 86 / 2 |
| `keep_many_connections_open` | 468 | 147 / 31 | `search_many_terms_in_memtable` | **1,389** | 89 / 10 |
| `leave_cursors_open` | 678 | 123 / 7 | `search_many_text_fields` | 1,022 | 77 / 5 |
| `leave_forwarded_replies_unread` | 512 | 90 / 2 | `search_nearly_matching_phrase` | 155 | 66 / 1 |
| `leave_replies_unread` | 600 | 85 / 2 | `send_large_bodies` | 551 | 77 / 10 |
| `load_and_scan_with_full_cache` | 624 | 113 / 7 | `send_long_filters` | 374 | 70 / 3 |
| `merge_patched_large_rows` | 530 | 73 / 1 | `send_many_filtered_patches` | 233 | 114 / 29 |
| `patch_cold_rows_by_filter` | 368 | 49 / 3 | `send_only_headers` | 87 | 95 / 2 |
| `patch_many_large_rows` | 729 | 83 / 3 | `take_over_many_tenants` | 266 | 113 / 7 |
| `patch_wide_row` | 134 | 62 / 2 | `traverse_hubs` | 625 | 73 / 4 |
| `read_large_edges` | 541 | 60 / 3 |  | |  |

`keep_connections_open` **misses** the latencies: the neighbour's connections are accepted in turn with 5,000 that each send 1 MB.
`bf8a316` fixes `search_many_terms_in_memtable`, which takes 537 MiB at `93b00c9`. `search_many_text_fields` takes 275 MiB there.

### One node beyond its capacity

One node on two cores of an idle machine, with 200 tenants and one attempt for each commit. Each row is one run of 14 s at `0c7752e`.

```sh
lantern bench peak --nodes 1 --node-cpus 0,1 --node-flags '--cores 2' --query-rate 0 --preload 3000 --max-attempts 1 --skip-audit --rate RATE
```

| Offered commits/s | Goodput | Refusal p50 / p99 ms |
|---|---|---|
| 16,000 | 16,059 | None |
| 20,000 | 17,149 | 1.8 / 15 |
| 26,000 | 14,240 | 2.5 / 16 |
| 32,000, twice | 14,032; 13,606 | 2.5 / 16; 2.6 / 17 |
| 38,000 | 13,491 | 2.7 / 17 |
| 500, and 28,000 for one tenant on one connection | **5,810** | 7.2 / **72** |

At twice the highest rate without a refusal, goodput is 85 to 87% of that rate, and 79 to 82% of the best goodput; T9 asks for 80%.
In the last row no commit of the other tenants failed, and their p99 was 147 ms. A refusal takes about 30 µs of CPU time.

## One tenant's queries on four nodes (T8)

`scripts/benchmark-readers.py --nodes 4 1 4 1 4 1` on a virtual machine with 8 AMD EPYC cores. Each node is pinned to one core, and
the network is loopback. One tenant has 50,000 compacted rows and 50 commits a second. It is offered 1,000 hybrid queries a second
for each node, and the excess is refused. Each run measures 20 s.

| Nodes | Answered queries a second | Commit p99, ms |
|---|---|---|
| 1 | 820, 693, 695 | 121, 126, 124 |
| 4, of which 3 are [readers](../docs/placement.md#readers) | 2,775, 2,743, 2,515 | 130, 171, 163 |

Four nodes answer 3.4 to 4.0 times the queries of one, against a target of 3.

## Fault runs

[Testing](../docs/testing.md) describes the checks. None of these runs had a violation.

| Run | Size | Longest takeover | Commit |
|---|---|---|---|
| Simulation | 112,000 seeds | within 10 s, as checked | `bfc99a5` |
| Real processes, random faults, `standard` twice and `hostile`, 5 nodes on 8 cores | 3 runs of 7 minutes; 54 faults and 3.2 million commits in all | 8.1 s | `bfc99a5` |
| Real processes, `scripts/benchmark-suite.py hard-cases` | 8 faults | 4.5 s | `bfc99a5` |
| Real processes, random faults, `standard` and `hostile` | 30 minutes, 82 faults and 2.8 million commits each | 9.4 s | near `60b1f6b` |
| `python3 -m tests.audit`, both layouts, also with `--large-tenants` | 83 faults and 577,000 exchanges | 6.9 s | `bfc99a5` |
| The same without `erasure` | 577,000 exchanges | 7.0 s | `9545d8b` |
| [Host failures](#host-failures) at full size | 8 faults and 31 million commits | 6.2 s | `bfc99a5` |

## A neighbour under overload

`scripts/benchmark-cpu-fairness.py target/release/lantern 0-3` runs one node on 4 cores of an 8-core AMD EPYC virtual machine.
Each figure is the worst p99 of two runs, or of three for 0.1.

| One tenant sends | Neighbour's queries | Neighbour's commits | Its own point reads |
|---|---|---|---|
| Searches at three times the capacity | 8 ms (0.1: 7 ms) | 133 ms (119 ms) | 7 ms (two thirds refused) |
| Patches of a row of 80,000 fields | 8 ms (8.7 s) | 121 ms (6.4 s) | 7 ms (7.1 s) |

The excess searches are refused with a p99 of 7 to 20 ms in three runs.

## Import and export

One tenant on one node, `standard` profile, JSON Lines with 1 KB of text and a base64 768-d vector.

```sh
lantern import --tenant t --text body --vector embedding:768 chunks.jsonl
```

| | Machine, commit | Chunks/s |
|---|---|---|
| Import of 300,000 (target 50,000) | 32 shared cores, `d35ee38` | 42,900, 61,200 and 64,200, for about 120 µs of the node's CPU each |
| Export of 400,000 | 8 cores, `60b1f6b` | 31,000 and 33,900 |

An import of this size ends before its merges do, so a longer one may be slower.

## Takeover and data size

Three nodes on one 8-core machine, with 1,667 commits/s and 20 queries/s. The killed node owns a tenant with
83% of the rows. Each size ran once on each of three machines, at `83edeac`, with a clean audit.

```sh
lantern bench --nodes 3 --tenants 20 --skew 3 --rate 1667 --query-rate 20 --preload ROWS --warm-up 40 \
    --duration 25 --fault kill --victim hottest --fault-at 5 --fault-duration 15 --node-flags '--cache-limit 5GiB'
```

| Rows; runs of all tenants | First commit, s | First hybrid query, s | Bucket reads of all nodes in the first second, MiB |
|---|---|---|---|
| 260,000; 1.7 GB | 1.60, 1.35, 1.48 | 1.85, 1.61, 1.73 | 57, 10, 27 |
| 2,600,000; 14.5 GB | 1.53, 1.73, 1.58 | 2.41, 2.01, 2.29 | 53, 113, 110 |

The median first commit takes 7% longer, within the target of 20%; on one machine it took 28% longer, and on one 4%
less. The first query takes **32% longer, which misses the target**, because it downloads more vector codes and postings.

A commit waits only for the manifest and the tail, whose size follows the recent commits and is kept under 256 MiB. The last
column also has the reads of other work, which was 11 to 50 MiB a second before the fault at the larger size, and a
prefetch for the first query, which grows with the tenant (3 against 21 MB in a trace).

At 3,000 commits/s, a rolling restart of three nodes and a change from 3 to 6 nodes and back failed no commit
in two runs of 390,000 (`--nodes 3 --rate 3000 --fault rolling-restart,scale`); p99 was at most 122 ms (`83edeac` and `bfc99a5`).

## History

One node, the simulator (`standard`, in memory) and the generator share a **busy** machine of 32 cores, with a load average of 35 to 85.
The build is a release build without LTO, of `959b909`.

| `bench peak --nodes 1 --duration 60`, three alternating pairs | `--retention 0` | `--retention 1d` |
|---|---|---|
| Commit p99 | 114, 117, 154 ms | 114, 170, 112 ms |
| Bill for a million commits | $0.191, $0.192, $0.193 | $0.186, $0.194, $0.200 |
| Uploaded | 33 to 34 MB/s | 38 to 41 MB/s |

The next tenant is loaded by `bench peak --tenants 1 --preload 1000000`. It then gets a retention and 150 s of `bench churn`, which are 249,000 commits.
`scripts/benchmark-history.py` times the restores and the copies.

| A tenant of a million rows, 4.5 GB | Result | Target |
|---|---|---|
| Restore to 19 random positions of the whole history, and to the last | Median 1.37 s; 19 took 0.55 to 1.97 s, and one **3.44 s** | 2 s |
| That position three more times | 1.68 to 2.00 s | 2 s |
| Copy of 5.8 GB of runs with dead rows, four times, without the download that verifies them; the simulator times a `CopyObject` as a PUT | 3.0 to 3.2 s | 5 s |
| `history_bytes` | 1.51 GB, or 6.1 kB for each commit; a row with its edges has 4.5 kB | |
| The feed across a restore that undoes 97,000 commits, from Python | 593,000 operations in 80 pages and 68 s | |

The loaded runs were not rewritten in those 150 s. Each rewritten run also stays for the retention, so `history_bytes` can grow by the records and by all that checkpoints and merges upload.
With a retention during the load itself, an earlier build left 21.3 GB in the bucket.

## Idle tenants

Three nodes on one 8-core machine, one run at `7a9633d`. Each of 100,000 tenants got one commit.

| | Bucket requests | $ an hour (target 0.25) | Resident memory of a node |
|---|---|---|---|
| No tenant | 2.9 GET/s | 0.004 | 47 MiB |
| 100,000 released tenants | 2.9 GET/s | 0.004 | 265 MiB, flat; it is left from when 2,000 were open |

The first commit to a released tenant took 141 ms at the median and 234 ms at worst, of 50.

## `customer` on separate machines

These runs predate 0.3.0, and their restarts of all nodes have not been repeated at [full size](#customer-at-full-size). **T13 is missed.** Each overload ended by itself, except that the one on empty disks was still receding when its run ended. The load is 25,000 commits/s and 2,500 queries/s on 40 million chunks
in tenants of Zipf sizes, throughout. Each of 15 nodes is a virtual machine with 6 cores and 24 GiB, whose process is pinned to four and has `--memory-limit 11GiB --cache-limit 23GiB`.
The network tunnels use the other two, and the hypervisor withheld up to half of some machines' CPU time. There are 18 simulator shards and five generators.
A request fails after 30 s of retries, and counts for the time at which it was due.

`2ed1fc3` went through these events twice in a row on one bucket, in 16 minutes each time. A cell has the first and the second run. Dead data accumulated meanwhile, so the second
had full caches: the runs of all tenants grew from 216 to 274 GB. Neither had a violation. Both are void for latencies, because a generator's p99 lag exceeded 10 ms.

| Event | Failed commits | Failed queries | None from, s after the event | Commit p99 afterwards, ms | Query p99 afterwards, ms |
|---|---|---|---|---|---|
| A step to the peak, in the first run just after a restart | 0; 0 | 21; 0 | 30 | 133; 190 | 122; 152 |
| The largest tenant's owner crashes, and returns after 30 s | 0; 0 | 0; 2 | 10 | 139; 299 | 185; 1,524 |
| 70 s later, another node pauses for 30 s | 0; 0 | 0; 0 | | 133; 169 | 126; 195 |
| Three times the queries for 60 s; the added ones are not counted | 0; 0 | 17; 8,586 | 5; 25 after its end | 128; 255 | 73; 287 |
| All nodes are killed, and restart on their disks | 0; 0 | 1,002; 14,007 | 20; over 30 | 140; 729 | 115; 21,889 |
| A rolling restart, one node every 20 s | 0; 0 | 113; 752 | | 175; 214 | 279; 700 |
| All nodes are killed, and restart on empty disks | 38,446; 82,918 | 356,677; 402,116 | Commits 120; queries over 240 | | |

On empty disks the nodes warmed at 1.1 to 1.8 GB/s together, and 4 to 5% of the queries of the last 30 s still failed.
In the first run's steady periods the cluster used 24.5 to 26.5 cores, which is 950 to 1,020 commits a CPU-second. No tenant had over 30 runs in it, or over 39 in the second.

`c40cf9c` restarted under the load just after the bulk load, when the largest tenant had 73 runs. No commit and 18,465 queries failed, none after about 120 s, and it had 32 runs after 200 s.
That run is not void. Its steady periods had a commit p99 of 137 to 162 ms, and queries a p50 of 11 to 15 ms and a p99 of 103 to 208 ms.

A start from 100 runs and twenty machines were not measured. **Machines of four cores in all do not carry this load,** because the tunnels leave the process about two;
[the journal](overload.md) has those runs.

## Separate machines (T11)

**T11 is missed,** narrowly for commits and widely for the first queries after a failure. Every node is a virtual machine
with 4 AMD EPYC cores, 16 GiB and a 23 GiB disk cache. The simulator is [sharded](../docs/s3-simulator.md) over 21 or 28 more, and
others generate the load. The network runs through tunnels that take about one core for 200 MB/s and add about 8 ms to a
commit, which alone puts every p50 here above T1's 75 ms. The machines' speed differed by up to 2.5 times. Each figure is
one run, and no run had a violation.
[benchmarking.md](../docs/benchmarking.md#a-running-cluster-and-several-generators) has the commands.

| `churn` for 30 minutes: 15 nodes, 3,000 tenants, 25,000 commits/s, 2,500 queries/s, `7cab01b` | 40 million chunks, uniform | 24 million, Zipf |
|---|---|---|
| T1: p50 / p99 / p99.9 ms | **78 / 140.4 / 254**; none of 45 million failed | 80 / 693 / 28,869; 0.09% failed |
| T2: $ a million | 0.216 | 0.210 |
| T5: query p50 / p99 ms | 11 / 136; none failed | 9.8 / infinite; 6% failed |
| T10: stored / live bytes after settling (under load) | 1.46 (1.58) | 1.43 (1.66) |
| T10: uploaded / committed bytes (with settling) | 5.37 (5.60) | 4.82 (5.01) |
| Largest node's memory, of 8 GiB | 5.7 GB | 7.4 GB |
| Runs of all tenants at 5 and 30 minutes | 21,277 and 21,079 | 19,679 and 17,785 |
| Log tails of all nodes in minutes 5 to 10, and 25 to 30 | at most 3.65 and 3.64 GB | 3.33 and 3.60 GB |
| CPU time that the hosts withheld from a node | 1 to 9% | up to 60% |

In the uniform run the median second had a p99 of 130 ms. One host withheld over half of a node's CPU time for 4 s in
every 20 during the first ten minutes. Queries are slower than in `peak` because they read vectors and rows from disk.
Uploads miss T10 because the caches were 72 to 86% full, where [merges keep fewer dead rows](../docs/engine.md#checkpoints-and-compaction).

![Latency, memory, log tails and bucket size over the uniform run](images/scale-timeline.png)

**These machines do not carry the customer's skew.** At 40 million chunks the largest tenant (4.7 million rows) exceeds a
node's disk. At 24 million it fits, but its node ran out of CPU: alone on four cores, it took its 2,900 commits/s and
answered 152 of its 290 queries/s. In a shorter run, a machine with 8 cores carried both and was 60% busy. One of the
Zipf run's nodes had 8 cores, but did not keep that tenant.

A first hybrid query on an empty cache took 1,098 ms on the largest tenant of 40 million chunks, and 866, 732 and 574 ms on
the next three (2.3, 1.6 and 1.2 million rows), at `84b93f1`.

### Host failures

Eight faults in 20 minutes of the uniform load, at `bfc99a5`. Each failed node had about 200 tenants and 19 GB. Times are
in seconds from the node's last acknowledged commit. Apart from the last, faults were undone after 30 s (the full disk after 50 s).

| Fault | Worst tenant's first commit | First query: median, worst tenant | Other tenants' commit p99 until then, ms |
|---|---|---|---|
| Pause | 5.00 | 5.5, 10.2 | 569 |
| Power cut | 2.81 | 4.3, 22.5 | 330 |
| Partition from the peers; the node commits until it is sealed | 2.69 | 4.6, 21.3 | 545 |
| Partition from the bucket | 5.29 | 7.1, 28.3 | 381 |
| Partition of all that it sends | 4.01 | 7.0, 38.2 | 309 |
| Full cache disk | no takeover | | at most 154 in any 5 s |
| Clock an hour ahead, so that the bucket rejects its requests | 6.24 | 13.1, 44.4 | 4,358 |
| Host destroyed, and a fresh one added | 4.55 | 7.5, 44.0 | 383 |

Every tenant committed again within the 10 s bound, and the cluster recovered under the full load each time. **T4 is missed:**
by up to 1.2 s for commits, and by far for queries and for the other tenants' 300 ms. A query on an empty cache makes 30 to 66 GETs,
so the 167 a second of a failed node's tenants use up the bucket's read limit until their runs are downloaded, which takes
30 to 50 s. Meanwhile they queue, and some are refused and retried. After the clock fault, commits were slow for 40 s, and
257 of the run's 30 million exceeded their 30 s timeout. So did 931 of 3 million queries over the whole run.
Single commits also took longer than their tenant's takeover in two partitions: up to 12 s (peers) and 28 s (bucket), for under
1% of the affected tenants' commits. The cause of the second is not known.

![Latency, memory, log tails and bucket size through the eight faults](images/scale-faults.png)

### More nodes

Uniform `peak` for 30 s, with the bucket's limits in proportion, at `bfc99a5`. No commit failed.

| Nodes | Commits/s | Commit p50 / p99 / p99.9 ms | Query p50 / p99 ms | Commits a CPU-second |
|---|---|---|---|---|
| 4 | 10,000 | 78 / 126 / 143 | 4.7 / 19 | 2,329 |
| | **13,333** | 83 / 133 / 164 | 5.5 / 26 | 2,470 |
| 14 | **50,000** | 83 / 135 / 162 | 5.3 / 30 | 2,622 |
| 60 | 100,000 | 77 / 140.4 / 292 | 5.8 / 34 | 1,947 |
| | **150,000** | 82 / 135 / 166 | 7.3 / 33 | 2,214 |
| | 200,000 | 88 / 227 / 1,228 | 9.4 / 77 | 2,425 |

Bold rates are the highest measured within T1's p99 and p99.9; none is within its p50, and 4 and 14 nodes were not tried
higher. From 4 to 14 nodes the rate grows in proportion. From 14 to 60 it grows 3.0 times, which misses the 3.4 times
for four times the nodes: with equal shares, the slowest of 60 machines sets the p99. The 14 nodes are 15 of which one had
been stopped by mistake, with the limits of 15.

## The eight-node model, 0.3.0 and 0.4.0

The builds ran alternately, and a cell has the three runs in order. The first run of 0.3.0 is void, because the host withheld 994 CPU-seconds.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Commits a CPU-second | 993; 1,168; 1,174 | 1,747; 1,863; 1,781 |
| Commit p50, ms | 73; 68; 68 | 61; 61; 61 |
| Commit p99, ms | 121; 113; 113 | 105; 104; 105 |
| Query p50, ms | 11; 6.0; 6.3 | 3.7; 3.6; 3.7 |
| Query p99, ms | 146; 69; 67 | 58; 22; 23 |
| Query p99.9, ms | 295; 153; 148 | 176; 109; 73 |
| $ a million commits | 0.175; 0.173; 0.171 | 0.185; 0.185; 0.185 |
| Uploaded / committed bytes, with hedges | 7.0; 7.3; 6.9 | 7.7; 7.2; 7.0 |
| Most runs in one tenant | 18; 16; 16 | 9; 8; 8 |

No request failed and no reply had a violation; the runs had no final read. The median of commits a CPU-second is 1.52 times that of the two valid runs of 0.3.0.

## The eight-node model on 0.4.1

Release builds of 0.4.0 and of `19396b08` ran alternately, with the command in the [benchmarks](../docs/benchmarks.md#the-eight-node-model).

| | 0.4.0 | 0.4.1 |
|---|---|---|
| Commits a CPU-second | 1,691; 1,926; 1,951 | 1,698; 1,801; 1,804 |
| Commit p50, ms | 62; 61; 61 | 61; 61; 61 |
| Commit p99, ms | 105; 104; 105 | 105; 104; 108 |
| Query p50, ms | 3.9; 3.4; 3.4 | 4.0; 3.8; 3.8 |
| Query p99, ms | 208; 24; 27 | 22; 22; 92 |
| Query p99.9, ms | 1,215; 76; 161 | 76; 68; 259 |
| Query p50 of the largest tenant, ms | 8.2; 7.4; 6.7 | 7.8; 7.9; 7.8 |
| Refused attempts, which succeeded on a retry | 107; 0; 0 | 0; 0; 0 |
| $ a million commits | 0.186; 0.185; 0.185 | 0.185; 0.185; 0.186 |
| Uploaded / committed bytes, with hedges | 7.9; 7.7; 7.6 | 7.7; 7.5; 7.5 |
| Most runs in one tenant | 10; 10; 8 | 9; 9; 8 |

No request failed and no reply had a violation; the runs had no final read. The median of commits a CPU-second is 0.94 times that of 0.4.0, and lies within the range of its runs.
