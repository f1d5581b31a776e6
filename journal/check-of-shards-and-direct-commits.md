# A check of shards and direct commits

A tester who wrote none of the code checked development builds on real processes. **No run lost an acknowledged commit, saved a refused one, or returned a deleted or hidden row.**
One query gave a wrong answer, and one replaced test was weaker than its original. Both are fixed. Everything shared four cores of a busy machine, so this judges answers, and says nothing about speed or full size.

## The promises

| Source | Promise | Result |
|---|---|---|
| [Guarantees](../docs/guarantees.md) | P1 to P4: acknowledged commits survive, one epoch writes, all models change at one position, and reads include acknowledgements | Held |
| | P5: a request id has one outcome on either commit path, and a refusal saves nothing | Held |
| | P5: commits resume within 10 s | Held in the busy runs (6.0 s) and the upgrade. The model runs cannot tell, as explained below |
| | With one right clock, a time selects the right state or is refused, and nothing expires early | Held with nodes up to 800 s off |
| | A bad copy in a cache is fetched again, and `verify` reports no false damage | Held |
| [API](../docs/api.md) | A commit means the same in any JSON formatting. Quotas, drop generations, incarnations and load tickets apply to every commit | Held |
| | Pins, past reads, cursors, restores, copies, the feed and backups are exact | Held |
| | An f16 field returns the rounded values | Held in memory, runs, takeovers, shards, restores and copies |
| | `POST /v1/query` ranks as one tenant would, at exactly the returned positions | Held |
| | Traversals find shortest paths and all followed edges. No PageRank score is too high | **Broken by self-loops** (find 1) |
| [Ranking](../docs/ranking.md) | Thresholds, boosts and diversity follow their formulas | Held |
| [Access](../docs/access.md#tokens-limited-to-rows) | No reply depends on a hidden row | Held |
| [Shards](../docs/placement.md#shards) | The answers are those of an unsharded tenant, and one failed holder fails no query | Held |
| [Upgrades](../docs/upgrading.md) | Nodes run beside 0.3.0 under load, and can be rolled back | Held |

## Recorded runs

Clients recorded each request and reply, and each run was made once, with fresh randomness. The faults were SIGKILL of one node, a zone or all nodes, with empty, old or swapped disks;
drains; pauses of up to 32 s; full and one-way partitions; bucket partitions; lost responses; and overwritten cache files.

- The *model* and *busy* runs are those of the [previous check](check-of-the-faster-paths.md). The model's clients now send a quarter of their attempts through the general path, and ids with equal, old and future timestamps.
  Its checker caught all seven falsified records.
- A *search* run overwrites, deletes and hides the rows of a tenant of 30,000 to 90,000 rows, whose vectors drift, beside checkpoints, compactions and pins. A new checker keeps every version of every row, and
  computes each reply's BM25 scores, distances, fusion, thresholds, boosts and diversity with NumPy. In each run it caught six falsifications, among them a deleted row and scores that were 0.1% off.

| Run | Build | Faults | Commits | Queries | Violations |
|---|---|---|---|---|---|
| Model, two zones | `fd4b3ced` | 13 | 24,543 | 45,956 | 0 |
| Model, upgrade from 0.3.0 with a rollback, through the rise to write version 5 | `78bd82d1` | 29, and 5 replacements | 50,999 | 65,487 | 0 |
| Busy | `78bd82d1` | 19 | 134,259 | 10,413 | 0 |
| Busy, where the owner of one dominant tenant dies, or pauses and then loses the bucket | `78bd82d1` | 4 | 93,005 | 8,438 | 0 |
| Search, unsharded: f16; dedicated streams with damaged caches | `fd4b3ced`; `6f1d01ad` | 8; 8 | 1,606; 1,841 | 1,354; 1,478 | 0 |
| Search, sharded over five nodes, with 261 requests to `POST /v1/query` | That route's branch | 10 | 3,023 | 1,488 | 0 |
| Search, sharded over six nodes in three zones, with 33 merges | `40fd270a` | 16 | 4,479 | 1,875 | 0 |
| Search, sharded, `hostile`, with four restores and a copy | `78bd82d1` | 8 | 2,857 | 1,356 | 0 |
| Search, sharded, where one holder at a time is wiped, paused or cut off. No request failed | `78bd82d1` | 8 | 3,282 | 1,916 | 0 |
| Search, with 1,084 requests to `POST /v1/query` | `db32962f` | 11 | 2,243 | 1,926 | 0 |
| The TypeScript SDK's batches, on dedicated streams | `fd4b3ced` | 16 | 27,619 | | 0 |
| Wall clocks stepped by libfaketime, on dedicated streams. Of 2,095 times, 694 were answered | `e09a8d91` | 16 | 2,095 | 6,285 | 0 |

Holders answered 80,000 phases in the sharded runs. The mean recall of approximate searches was 0.998 or more in every search run.
The first model run had gaps of 10.1, 12.5 and 25.5 s for single kinds of writer, each while a node was paused or isolated. Those writers also send to failed nodes, and wait up to 25 s for them.

## Directed trials

| Change | Build | Trial | Result |
|---|---|---|---|
| [Direct commits](direct-commits.md) | `fd4b3ced` | 15,000 odd and mutated bodies to both paths, 12,000 of them also to `e09a8d91`; 16,532 retries across the paths, checkpoints and restarts | Equal replies, errors, rows, feeds and usage. Altered bodies were detected |
| | `fd4b3ced`, `db32962f` | 24 writers beside quotas, declarations, drops, deletions, restores, load tickets and a patch of 30,000 rows | All serializable |
| [No refusal of small commits](commits-before-queries.md) | `40fd270a` | 100 connections flood one tenant of a node with one core | 52% more commits than `e09a8d91`, and 0.65 of the memory limit. A neighbour was never refused, but its median rose from 0.35 to 0.55 s, in one run each |
| Dead marks as a base and a delta | `40fd270a` | 2.6 million rows, with 24 kills during checkpoints, pins, restores, a copy and a backup | All 129 states were right |
| Overlapped checkpoints | `78bd82d1` | 1,983 commits keep the memtable full, under 7 faults, pins, compactions and declarations | All 23 full scans were right |
| [Cached matches](cached-reads-of-slow-commits.md) | `78bd82d1` | 78 slow commits of two to four filters, beside writes to their rows | Equal to the serial order |
| Shorter shortlists, [inherited quantizers](inherited-quantizers.md) | `40fd270a` | Nine hard distributions of 36,000 vectors, compacted, with outliers, and half replaced | Recall@10 is 0.996 or more, as before. Recall@50 and @100 fell by up to 0.005, to 0.994 or more |
| Borrowed cache memory | `6f1d01ad` | A full cache, then 48 concurrent requests of 25 MB, under a limit of 1 GiB | The peak was 1.14 times the limit |
| [Graph queries](graph-queries.md) | `db32962f` | 600 queries on a graph with hubs and hidden rows; 208 on Cora against NetworkX | All right after find 1 |
| Tokens limited to rows | `db32962f` | 1,200 random requests with the new keys and routes, to two tenants that differ only in hidden rows | Equal replies, errors and pages. Without the filter they differed |
| [Several tenants](multi-tenant-search.md), f16 | `db32962f` | Cranfield's 225 hybrid queries through the Python SDK | nDCG@10 is 0.403 in one tenant, 0.403 with f16, and 0.405 over three unequal tenants. Merging their scores by hand gives 0.282 |

## Finds

1. With `"direction": "both"`, `pagerank` followed a self-loop twice. For the edges a→a and a→b it scored a at 0.779 instead of 0.702, with an `error_bound` of 10⁻⁶. `5ee31ee4` fixes it.
2. The top ten of an approximate hybrid search share as few as 95% of their rows with the exact one, and 85% among near duplicates. `e09a8d91` does the same. The manual now says so.

## Second reading of the test changes

These verdicts come from the diffs since `e09a8d91`. Every change is as strict as what it replaced, except for these:

| Test | Verdict |
|---|---|
| `goodput.rs` | **Its first replacement was weaker.** It awaited the replies after a finite burst, so a starved log would have passed. `b151712d` measures during the saturation again, and adds larger commits |
| The simulation's seeds with shrunk thresholds | They now often shard their tenants, which then have no readers. So readers are covered less |
| The log's protocol tests at write version 4 | They restore the coverage that the previous check missed. Two are skipped, because they exceed their limits there: 135 ms against 130, and 1,514 reads against 1,500 |
| `lantern-cache`'s `resident.rs` | Its bounds follow new shares. It now requires an empty cache after a return of memory, where it required a full one |
| Two tests of warm shards | They use larger runs since they failed. Their assertions are the same, but no test requires hits from shards of objects under 512 KiB |
| `test_generated_requests_get_conforming_replies` | It allows 503 only with a generated `Lantern-Database`, which is the specified reply |

## The check after the last fixes

These runs followed the changes of restarts and packs, and chose mostly restarts as their faults.

| Run | Build | Faults | Commits | Queries | Violations |
|---|---|---|---|---|---|
| Model, `hostile`, with deleted and recreated tenants | `db32962f` | 16 | 23,895 | 45,073 | 0 |
| Model, two zones | `f3236555` | 18 | 17,568 | 37,210 | **1**, explained below |
| The same options, with the corrected load script | `f3236555` | 18 | 17,784 | 41,940 | 0 |
| Model, upgrade from 0.3.0 with a rollback, at write version 4 | `f3236555` | 10, and 5 replacements | 8,361 | 10,108 | 0 |
| Busy, `hostile`. The longest gap was 7.1 s | `f3236555` | 18 | 104,104 | 9,570 | 0 |
| Search, sharded over six nodes, with a restore and `POST /v1/query` | `f3236555` | 9 | 1,708 | 1,044 | 0 |
| Stepped wall clocks, on shared streams | `f3236555` | 13 | 1,462 | 4,386 | 0 |
| Busy, after the change of hedges. The longest gap was 4.6 s | `0ef90f22` | 7 | 73,064 | 5,605 | 0 |
| Bulk load, with 17 full scans | `0ef90f22` | 4 | 1,072 | | 0 |

On `f3236555`, 1,500 further bodies were equal on both commit paths, and the races and the bulk load held again. On `db32962f`, the loss of an index object of a sharded tenant, or of a base of dead marks,
gave only right answers or `corruption`, and `verify` named the object. The model runs again had gaps of up to 26 s for single kinds of writer, during pauses, an outage of the bucket or a tenant's deletion.

**The violation came from the load script.** A tenant reported 2,176 commits, and the model had 2,056. The script resolves an abandoned commit 25 s later, but did not wait for one that a resumed node refused after the load had ended.
The replay then stopped before that commit, and its state was compared with the final usage. That record was not saved, so the cause is inferred from the tenant's unchecked final reads and from a reproduction.
A pause across the end of the load gave the same violation in two tenants, each with one unresolved commit, and with a `commit_count` that equalled its acknowledged commits.
The script now resolves all abandoned commits before the final read, and reports any request without an outcome. A second reader found that stricter, and the reproduction passes with it.

The test of accepted values now waits 6 s for the store's listing. **That test was wrong, and the backup is right.** It sets no `listing_lag`, whereas the command waits 30 s, and copied all of eight tenants that had just been created.
With `--listing-lag 0s` on that store, it found none. The wait first preceded the backup, where it could have let a checkpoint in. `b03f538d` has it at the start, which is as strict as before.

## Not checked

The Rust SDK's batches, a hung cache disk, the erasure of centroids, Azure, traces, the 24 hours of request ids,
a wrong clock of the bucket or a stopped monotonic one, a flood over HTTP/2, and the memory that a killed coordinator of `POST /v1/query` leaves behind.
