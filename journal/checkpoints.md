# Checkpoints and merges that keep up

Figures are from `cargo run --release -p lantern-bench --example engine`. Unless a table says
otherwise, they are single runs on a shared 32-core machine at a load of 30 to 140. Counts of bytes
and requests under `--simulated-clock` are exact; CPU times vary by 15% and more.

## The budget

One node's share is 1,667 commits/s on 200 tenants, and about 20 PUT/s for checkpoints and merges.
The tail bound makes every tenant checkpoint about every 35 s, which is 5.7 a second at two PUTs
each. A merge of its own would cost two more. So a checkpoint also does every merge that is due, up
to 16 MiB. Measured: 64 PUT/s in all, of which 50 are the log's, and about 20 separate merges in 240 s
of `churn`.

## Space against upload

These figures are for 2 million rows. [merge-policy.md](merge-policy.md) has the policy for larger tenants.

Cleaning starts from the dead fraction of the whole tenant and takes the emptiest runs. A threshold
of 25% for each run would copy three live bytes for each one reclaimed.

`--simulated-clock --churn --rows 133000`, 240 s. Stored bytes include request ids (about 0.03), and
are read 60 s after a final checkpoint. The log adds about 1.05 to the upload, without hedges.

| `max_dead_fraction` | `growth_factor` | Run bytes / committed | Stored / live |
|---|---|---|---|
| 0.22 | 4 | 2.75 | 1.51 |
| 0.22 | 6 | 2.46 | 1.50 |
| **0.18** | **4** | 2.86 | 1.47 |
| 0.18 | 8 | 2.86 | 1.47 |

The first row was measured from second 60 and the others from second 90. The guess that dead rows
made up most of the excess was wrong: a tenant has only 1.2 runs here, and the indexes alone make a
run about 1.35 times its data. In this workload a tenant overwrites 40% of its rows between two
checkpoints, so cleaning does nearly all merging and the growth factor hardly matters. Under load,
with the log's tail and runs that await deletion, stored / live is 1.8 to 2.1.

A quarter share (`--tenants 50 --commit-rate 417 --rows 33000`) over 30 simulated minutes stays flat:
58 to 64 run objects, a tail of 85 MiB, and 1.9 to 2.2 run bytes for each committed byte. It settles at
1.59 stored / live. At 33 bytes each, its 800,000 request ids are about 0.18 of that.

## One tenant at 20,000 commits/s

The memtable fills at 94 MB/s, and one build with its upload does about 40 MB/s. A checkpoint's
records stay in memory while the next ones arrive, so it must take less than half the time that
fills `max_memtable_bytes`.

| Change | Effect |
|---|---|
| None | 10,100 commits/s. `apply` had merged the memtable into one or two parts, so a checkpoint was one build of over 2 s |
| Memory parts stop merging at 4 MiB; a checkpoint is divided by how fast its memtable filled; objects of 16 instead of 32 MiB, cached while they upload | 20,000 for 15 s, then stalls; 16,500 on average. Not measured one by one |
| A lagging checkpoint is divided as far as possible | Removes a feedback loop: refused commits made the memtable fill slowly, which made the next checkpoint serial. Groups of a lagging checkpoint went from 5 to 12-18 |
| Edge deletions are resolved beside the builds | The serial step after the builds went from 200-1,100 ms to mostly 30-120 ms |
| Merges pause while a checkpoint lags; `max_memtable_bytes` from 256 to 352 MiB | Not measured alone |

Most of the remaining stalls on the shared machine were not ours: `schedstat` showed the threads
waiting for a core up to twice as long as they ran. On an idle machine, through HTTP and with
`--cores 8`, the tenant held 20,000 commits/s at a p99 of 154 ms on 5.4 cores (one short run).

## When to freeze

A frozen run saves each query a scan, but costs a build that the checkpoint repeats in part, and one
more part for every query. CPU µs a commit, with a tenth as many hybrid queries, `--simulated-clock`,
the three settings running side by side:

| `freeze_row_count` | One tenant, 2,900 commits/s | 200 tenants, 1,667 commits/s |
|---|---|---|
| 1,024 | 512 | 351 |
| **2,500** | 471 | 306 |
| 6,000 | 498 | 366 |

Under an overload of queries, freezing stopped altogether, and the growing memtable made the queries
slower still. The freeze job ran on the query pool, and now runs on the I/O pool.

## Where a commit's CPU time goes

`perf` on a real node at 1,667 commits/s without queries, in its first minute, `--cores 4`. The
estimate adds up microbenchmarks with warm caches.

| µs a commit | Estimate | Measured |
|---|---|---|
| HTTP/2, routing, admission | 18 | 70 |
| Scheduler and wake-ups | 0 | 43 |
| Parsing JSON | 4 | 20 |
| Sequencer | 2 | 20 |
| Log and S3 client | 2 | 31 |
| Applying records, checkpoint bookkeeping | 8 | 13 |
| Text: analysis, postings, merges | 20 | 27 |
| Vectors, attributes, rows, other tables | 20 | 21 |
| Writing the disk cache | 0 | 12 |
| Total | 74 | 256 |

Building runs is near its estimate. The request path is not, and its profile is flat. At this rate a
request arrives every 600 µs, wakes a thread and finds the caches cold; at 20,000 commits/s parsing
and sequencing take a third less. Page faults are about 18 µs of the total.

| Tried | Result |
|---|---|
| jemalloc with huge pages instead of mimalloc | 3,320 against 3,510 commits a CPU-second, side by side. Not kept |
| mimalloc purge delay of 15 s | 3,580 against 3,510, with 80 MB more memory. Not kept |
| Writing the disk cache in pieces of 16 KiB to 1 MiB | No gain; small pieces cost twice as much |
| The stem cache on the heap, for huge pages | Kept, not measured alone |
| Executing commits in batches just before each flush | Not built. It could save about 25 µs, but ties the sequencer to the log's timer |
