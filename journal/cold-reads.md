# The first query on an empty cache

Three problems: the first hybrid query after a takeover took twice as long on ten times the data, a
cold query on a small tenant downloaded a third of it, and the latency target for cold queries was missed.

Simulated figures come from the `cold_query` example, in a development build: one tenant, 60 samples
(100 at a million rows), no CPU time and no link limit. "Old" is `ed82038`, and "new" is `c68e135`
or the same read path just before it.

## Takeover and data size

**The first guess was wrong.** It blamed the lookups of the replayed ids. A trace of every download
(`LANTERN_LOG=lantern_cache=trace`) at 2,600,000 rows shows them as 45 GETs, 17 MB and 0.4 s of the
3.2 s between the first commit and the first query. The rest came from the queries that had been
held during the takeover. They all started together, asked for 4,700 GETs and 1.1 GB within 0.6 s,
and the last round trip of each waited behind the lists of all the others. A tenant of 260,000 rows
has only 110 MB of codes, so there the same queries share their downloads.

What changed:

- Records are applied during the lease wait, on the snapshot that the tenant then serves. A prefetch
  on a throwaway snapshot would have been simpler, but decodes and looks up every record twice.
- The node admits 8 cold queries of a tenant at a time, and held requests wake in arrival order. A
  `watch` channel had shuffled them.
- Speculative lists, which can double a search's bytes, are skipped while downloads are queueing.
- Replayed text is tokenized in parallel before a query needs it.

They were measured only together, because one large run takes four minutes.

The runs took turns on one 32-core machine that other work kept at a load of 50 to 130. They used the
command of docs/benchmarks.md with `--duration 14 --fault-at 2 --fault-duration 11 --skip-audit` and
the download trace.

| Rows | First commit, s | First hybrid query, s | MB of runs read before the open |
|---|---|---|---|
| 260,000, old | 1.75, 1.69, 1.75 | 3.57, 3.04, 2.54 | 5, 25, 13 |
| 2,600,000, old | 1.63, 1.62, 1.68 | 4.79, 3.62, 3.41 | 34, 84, not counted |
| 260,000, new | 1.56, 1.79, 1.63 | 1.80, 2.33, 2.00 | 3, 3, 3 |
| 2,600,000, new | 2.26, 1.83, 1.65 | 3.07, 2.17, 2.46 | 23, 21, 21 |

The median first query grows by 23%, which **misses the 20%**, though by less than the runs differ.
A query still reads more lists of more runs on the large tenant. The reads before the open grow too,
but the commit does not wait for them. The two slow first commits lost their time earlier: from the
end of the tail read to the open, the new large runs took 815, 691 and 786 ms, and the first two old
ones 796 and 753.

Not built:

| Option | Why not |
|---|---|
| Run the held queries during the lease wait | They would compete with the manifest writes and with the tail reads of other tenants, and on a slow link the tail fills that wait anyway |
| Fewer concurrent queries on a large tenant | The oldest query would finish sooner, but by estimate four at a time answer fewer queries a second than arrive in this workload |

## Requests and bytes of a small tenant

13,000 rows, a checkpoint every 56 overwrites, about 10 runs, and 56 replayed rows. The figures are
means, and include the headers and key tables, which are read before the open.

| Seeds 1, 2, 3 | GETs | MB | ms after the open's first barrier | Recall@10 |
|---|---|---|---|---|
| Old: whole objects up to 8 MiB, pages of 64 KiB, gaps of 256 KiB | 35.9, 35.3, 35.2 | 26.3, 25.1, 26.5 | 233, 240, 238 | 0.990, 0.985, 0.993 |
| New | 51.5, 49.3, 52.0 | 10.1, 10.0, 10.1 | 183, 170, 182 | 0.987, 0.982, 0.993 |

The goal was 35 GETs and 4 MB, and **both are missed**. Requests and bytes trade against each other.
With 200 tenants, 5,500 reads/s and three links of 200 MB/s, the old reads need 1.3 s of the read
limit and 8.7 s of the links; the new ones need 1.9 s and 3.4 s, or 1.7 s of six links.

| Seed 1, pages of 16 KiB: whole up to | Gap | GETs | MB |
|---|---|---|---|
| 256 KiB | 128 KiB | 54.3 | 9.8 |
| 512 KiB | 64 KiB | 54.6 | 9.9 |
| **512 KiB** | **128 KiB** | 51.6 | 10.2 |
| 512 KiB | 256 KiB | 47.9 | 10.9 |
| 2 MiB | 128 KiB | 46.5 | 12.4 |

The delay of 1 ms that lets reads of adjacent sections share a GET changed nothing here (51.6 without
it). On one thread a spawned download starts only after the query has issued all its reads; with
real threads it starts at once, and that case was not measured without the delay.

About 7 MB are the vector codes, which a run with one list reads whole. Reading only the 1-bit codes
would leave 1.6 MB of them. But the two kinds alternate every 256 vectors, so that takes a GET for
each chunk or another layout, and the coarser ranking needs an estimated 25 more GETs for exact
vectors. The read limit would then be the bound, so it was not built.

Two later changes raised these figures: the compaction policy keeps more runs and dead rows, and a run
has lists from 8,192 vectors instead of 16,384.

| Seeds 1, 2, 3 | GETs | MB | ms | Recall@10 |
|---|---|---|---|---|
| `6a299e8`, with the policy | 51.0, 60.1, 56.3 | 12.1, 14.2, 12.7 | 180, 173, 178 | 0.982, 0.980, 0.995 |
| `a079917`, with both | 65.6, 64.3, 69.2 | 12.7, 12.3, 13.5 | 237, 248, 238 | 0.985, 0.982, 0.990 |

## Opening a released tenant

The query used to start after the manifest write, and in a new process also after the registration of
its stream. It now runs as a prefetch from the moment the manifest is read. Executing it once and
holding the answer back would save a few milliseconds of CPU time, but would need a second path
through admission, fencing and barriers.

| From the request, one run each | Median ms | Slowest ms | GETs | MB |
|---|---|---|---|---|
| 13,000 rows, old (`--release`) | 504 | 701 | 30 | 27.5 |
| 13,000 rows, new | 370 | 511 | 44 | 10.0 |
| 1,000,000 rows, old (`--release --rows 1000000 --checkpoints 0 --samples 100 --skip-recall`) | 555 | 718 | 127 | 71.1 |
| 1,000,000 rows, new | 419 | 528 | 144 | 44.1 |
