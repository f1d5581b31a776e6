# Comparing commits with PostgreSQL and SlateDB

## Problem

A peer benchmark with its own generator differs from `lantern bench` in data, edges, arrivals and the
definition of latency, so a ratio between the two says little.

| Option | Outcome |
|---|---|
| Include the generator's `dataset.rs` in a second load loop | Not built: key selection, arrivals and reports would be copies |
| An adapter that serves the commit route from the peer | Chosen: one generator, one report, and the same bill counters |

The adapter is a process of its own for PostgreSQL, and its CPU time is reported apart. SlateDB is a
library, so the adapter is its server, and HTTP and JSON count for it as they do for Lantern.

## Tuning

Single runs of 8 s with 5,000 preloaded rows, three at a time, on 32 shared cores at a load average
of 70 to 120. Latencies mostly show how much CPU the scheduler gave a run, and several runs were void
by the generator's lag. Differences under about 25% are noise.

### PostgreSQL

| Tables | Vector index | p50 / p99 ms | Commits a CPU-second |
|---|---|---|---|
| Shared | none | 209 / 530 | 923 |
| Shared, `gin_pending_list_limit=64MB` | none | 105 / 531 | 759 |
| For each tenant | none | 9 / 772 | 747 |
| For each tenant | HNSW, 32-bit | 534 / 1,489 | 228 |
| For each tenant | HNSW, `halfvec` | 25 / 130 | 256 |
| Shared | HNSW, `halfvec` | 1,060 / 1,533 | 248 |

Shared tables use less CPU and tables for each tenant have the lower median, so both are reported.
HNSW uses `halfvec` and a graph for each tenant, which also needs no tenant filter in a search.

Chosen without a comparison: 32 connections in a LIFO pool, prepared statements with generic plans,
one PL/pgSQL call for each commit, binary vectors, no TOAST, an expression index instead of a stored
`tsvector`, HNSW's default `m` and `ef_construction`, and a WAL large enough to avoid checkpoints.
`commit_delay` and other connection counts were not tried.

After a short run with many overwrites of few rows, a SQL query confirmed that each row had exactly
the edges of its last writer (180 rows, 552 edges).

### SlateDB

Manifest and compaction polls are set to 60 s. At the default intervals, 200 idle databases sent
about 640 GETs a second in an earlier measurement, and one node's share of the bucket is 367.

| Bucket | Flush interval | p50 / p99 ms | PUT/s | Commits a CPU-second |
|---|---|---|---|---|
| 233 writes/s | 900 ms | 516 / 977 | 201 | 3,398 |
| 233 writes/s | 700 ms | 418 / 784 | 247 | 3,386 |
| No limit | 2 ms | 99 / 297 | 841 | 2,124 |
| No limit | 10 ms | collapsed | 453 | |
| No limit | 30 ms | 149 / 2,241 | 723 | 3,373 |

700 ms passes only because the limiter's burst covers a short run, so the throttled case uses 800 ms.
Without a limit, 2 ms spends its CPU on timers, and the case uses 10 ms. The collapsed run
acknowledged 5 commits a second while it still uploaded 6.6 MB/s. It ran beside an HNSW run, so CPU
starvation is the likely cause, but that was not confirmed.

## Mistakes in the adapter

- `axum::serve` allows 200 concurrent streams on a connection. That capped throttled SlateDB at 250
  to 310 commits a second, and looked like bucket throttling until the simulator showed only two 503s
  a second. With no stream limit it sustains the full rate.
- One lock for each tenant serialized the edge scans of the hottest tenant. It became 256 locks by row
  hash, in the same change as the stream limit, so its own gain is unknown.
- Opening a database inside the tenant creation request took over a second, eight at a time. The
  adapter now opens all of them first.

## An interrupted series

A first series of 20 s runs stopped after three, when its executables were removed. They are not in the reported
medians. As p50 / p99 ms and commits a CPU-second: Lantern 70 / 114 and 4,149; SlateDB without a rate limit 108 / 579
and 2,528; HNSW 4,780 / 7,791 and 228 (void, 1,244 commits a second).
