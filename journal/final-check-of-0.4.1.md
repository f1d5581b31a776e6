# The final check of 0.4.1

Nine model testers used unchanged binaries, and none had written the code. Four tested the build after the work on speed, four tried to break the later fixes, and one repeated the records. Each find has a file in [`bugs/`](bugs) or a row in the known issues.

| Subject | Finds | What held |
|---|---|---|
| Searches and caches | 3, among them [a deadlock in plain use](bugs/sleeping-task-held-a-thread.md) | About 245,000 searches against a model or the exact search, also on processors without AVX-512 or AVX2 |
| The record under faults | 0 | 188,000 changes and 343,000 queries under 186 faults, against 139 of the 460 promises. The checkers caught 31 of 31 kinds of falsified records |
| Clients and connectors | 3, and two leads that held | 94,000 batched commits of the SDKs of both releases under faults |
| An operator's tasks | 3 | Rolling upgrades, and the buckets and backups of all five releases |
| Fixes in the scheduler and in failure detection | 3, none from those fixes | 62 runs with faults lost no commit |
| Fixes in late evidence and `$elemMatch` | 3, one from a fix | 77,000 answers on runs of all five releases |
| Fixes in the stores and in import | 4, three from those fixes. One fix was undone | |
| The fixes for those finds | 2, both from those fixes | |

So the testers never reached a round without finds. The last change of LlamaIndex's retriever check has had no further tester.

## On the last build

These ran on `c4806e0c`, mostly beside each other. Later commits change only that check, tests and documents.

| Check | Result |
|---|---|
| The record under faults | No violation of 138 promises in four runs with 75,000 commits, 208,000 reads and 101 faults. A fifth run stopped in its harness, and was not fully checked |
| Its checkers | They caught 292 of 294 falsified records. They do not compare the scores of prefix searches, and one accepts final reads that all fail, which none did |
| A rolling upgrade from 0.4.0, and the buckets and backups of all five releases | All pass. The upgrade stopped commits for at most 1.8 s |
| The scripts of the bugs of 0.4.0 | 117 of 123 pass. MinIO's lock of 31 s is a known issue. Two need a starting node that listens, and their adapted copies passed on an earlier build. One gets an intended `ValueError`, and two need a Kubernetes server, which was not installed |
| The scripts of the bugs before it | 136 of 143 pass. Five are outdated or stop in their set-up as with 0.4.0, one gets an intended `ValueError`, and one needs a driver that was not built |
| The simulation | 10,000 new seeds from 8000000 pass, and 1,000 with `--history` from 9000000 |
| The mutations | All 41 are detected |
| [The eight-node model](../docs/benchmarks.md#the-eight-node-model) | 0.94 times the commits a CPU-second of 0.4.0, where the build before these fixes had 1.01 on another day. So they may cost up to 7%, which was not traced |

## Leads

- "cache copy is unusable: checksum mismatch" appears with small caches and no injected damage. A read that races with the eviction of a file's end fails its check by design, which probably explains it. No answer was wrong.
- After a pause of 30 s, a node accepts commits on new connections that are up to 12 s old. 0.4.0 refused them, and the guarantees say so.
- If the whole cluster is down for over an eighth of a retention, compacted data may outlive its deadline. That was seen once, with shifted clocks.
- An owner of 0.4.0 drops `uncleaned_restores`, so an erasure after a rollback may be late in a mixed cluster. It comes from reading the code.
- Two overlapping backups can both exit with 1. Later ones succeeded.
- A backup between a loss of segments and its evidence has no `recovered_ends`, so its restore carries no mark.
- A manifest grows by 58 bytes with each takeover of the last day. It reached 69 KB in 1,148 restarts.
- With 600 ms of latency or 2 Mbit/s for the whole store, single runs had a slowest commit of 26 and 17 s, against 8 s before the fixes of the window. Other such faults were worse before them.

## Second readings of changed tests

A model that had not written them read every test that had lost lines since 0.4.0.

| Test | Verdict |
|---|---|
| The drain of a reader, `writer_resumes_soon_after_a_slow_store_and_an_outage`, `vector_search_drops_no_nearer_row_at_any_limit` and `keys_round_trip_and_compare_like_tuples` | Weaker, and restored: 125 tenants, 1,000 seeds, two assertions, and 16,384 cases |
| `requests_that_check_the_manifest_share_its_reads` | Its limit fell from 600 to 500, where 442 were measured |
| Four expected failures | They accepted more than their own bug. Each has a bound now, or passes |
| `pages_of_an_approximate_search_return_each_row_once` | **Still weaker**: it needs a fixture in which a vector search misses a row |
| `locked_slot_blocks_no_takeover` | **Still weaker**: its lock lasts 20 s, and no test has one of 31 s |
| `one_checkpoint_runs_on_a_full_ledger_and_others_wait_for_it_or_for_memory` | As strict for large builds, and a new test covers small ones |
| Those of the console, vectors, shards, restores, hedges, expired writes and damaged streams, and the deleted test of `!=` | As strict, moved or justified |

The same reader found these statements of the guarantees weaker than in 0.4.0. Evidence of a lost object must come from a reachable node. The 20 s of a write exclude an upload that makes progress, and a partition before its arrival.
Changes are refused after a pause of 10 s instead of 17, and after a forward step of the wall clock.
