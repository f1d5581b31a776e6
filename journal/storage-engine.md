# Dead marks instead of tombstones, and when to resolve them

All figures are from `cargo run --release -p lantern-snapshot --example write_path`: single runs, process
CPU time, on a shared 32-core machine at a load of 20 to 150. Differences under 30% are noise.

## The problem

A query must rank only live rows, with exact BM25 statistics, and an upsert must not wait for a
read. With tombstones in an ordered LSM tree, every hit needs a check against all newer runs, and
statistics cannot be exact without that check for every posting. So old copies are marked dead in
batches after the acknowledgement, and runs have no order and no tombstones. Only this design was
built.

## What it costs

Microseconds of CPU a commit (50% inserts, 45% overwrites, 5% deletes, 1 to 5 edges):

| Case | Apply | Dead marks | Freeze | Checkpoint | Compaction | Total |
|---|---|---|---|---|---|---|
| One tenant, 150,000 commits of full chunks | 8.8 | 2.3 | 48.8 | 46.6 | 33.2 | 140 |
| 200 tenants, a checkpoint every 56 commits | 8.8 | 3.2 | | 71.1 | 42.4 | 126 |
| No vectors or text, 400,000 commits | 6.0 | 2.6 | 4.9 | 2.8 | 3.7 | 20 |
| No vectors or text, 4 million commits | 7.9 | 7.0 | 4.9 | 2.7 | 11.2 | 34 |

The benchmark only tiers; it does not rewrite runs to reclaim space. In the first two rows about 30%
of the profile is the kernel zeroing new pages, for the in-memory bucket and for the page cache. The
guess that the allocator was returning memory too eagerly was wrong: turning purging off changed
nothing (127.0 against 126.5).

An estimated floor for keys, edges and request ids is about 5 µs: eight table entries a commit, four
passes, 40 ns each, and some 30 cache misses for lookups. The first version took 36 on a million
small commits. An inlined one-byte varint path, comparing keys by words instead of calling `memcmp`,
a binary search in the merger, inline pattern keys and sorting encoded edge keys together gave 31;
they were not measured one by one. The profile is now flat, with no function above 7%, and text and
vector indexing cost several times more, so the work stopped there.

## Edge deletions after a takeover

The first version deferred edge deletions until someone read edges. That only moved the wait: with
50,000 commits replayed onto 480,000 rows, the first graph query downloaded nearly all edge tables.

| First edge scan after the replay, `standard` profile | Time | CPU | Downloaded |
|---|---|---|---|
| Resolve the deletions first | 746 ms | 1 s | 118 MB |
| Check the found edges against the deletions | 201 ms | 44 ms | 0.7 MB |

The checkpoint after the takeover now does that download.

Rows cannot be treated the same way, because BM25 statistics need to know which rows are dead. The
key table is separate from the rows so that this read stays small. Replaying 15,000 commits:

| Rows | Replay | Downloaded | First edge scan | Edge tables that the next checkpoint reads |
|---|---|---|---|---|
| 190,000 | 412 ms | 7.4 MB | 125 ms | 50 MB in 393 ms |
| 1.9 million | 495 ms | 28.5 MB | 145 ms | 354 MB in 652 ms |

The replay takes three round trips at any size, but its bytes do grow with the tenant, until the
tail's ids stop sharing reads. The in-memory bucket has no limit on total bandwidth.

## Smaller choices

- **One bitmap for both edge directions.** If each entry knew its ordinal in the other table, a merge
  would need three passes. Incoming entries hold the outgoing ordinal, which needs two.
- **Blocked Bloom filters, not binary fuse filters.** They are queried in place from a cached block
  at any alignment, and cannot fail to build. Request ids pay for that with 24 bits instead of 18.
- **Rows are not compressed.** Reads and merges use slices of blocks. LZ4 would save an estimated
  8% of a run for about 3 µs in each pass; it was not tried.

## Fuzzing

Each fuzz target ran for 40 to 70 seconds with AddressSanitizer and found nothing. That is between
3,000 inputs (runs) and 900,000 (log records), so it is a smoke test. 85,000 randomly mutated runs,
without the sanitizer, also went through every query type and a merge without a panic.
