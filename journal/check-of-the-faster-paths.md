# A check of the faster paths

A tester who wrote none of the code checked the new log, executors, batches, row files, caches and planner on real processes. **No run lost an acknowledged commit, saved a refused one or
gave a wrong answer.** The finds are two statements of the manual and three gaps in the tests. Everything shared four cores of a busy machine, so this says nothing about full size.

## Recorded runs

Clients recorded each request and reply. Each run was made once, with fresh randomness and shared streams. The faults were SIGKILL of one node, a zone or all nodes, with empty, old or swapped disks;
drains; pauses of up to 30 s; partitions from peers and from the bucket; lost responses; and bucket outages.

- A *model* run replays all commits in position order, and compares every reply. It sends commits alone, in batches and through the Python SDK, and abandons most of the refused ones.
  Its checker caught all 14 falsified records.
- A *busy* run sends 1,000 to 1,500 blind commits a second without retries. It then looks for each acknowledged and each refused row, in the database and in a restored backup. Its checker caught both falsifications.

Build A precedes the repeated sections and the new planner, B has both, and C is from just before "Test batched uploads on a slow link, and 60 more seeds". The last, D, has the product code of `d0ef986a`.

| Run | Build | Faults | Commits | Queries | Violations |
|---|---|---|---|---|---|
| Model, `standard`, two zones | A; D | 16; 18 | 15,840; 19,265 | 30,186; 37,341 | 0 |
| Model, `hostile`, two zones | B; D | 16; 14 | 16,611; 12,445 | 30,723; 24,683 | 0 |
| Model, `correlated`, with readers and cache homes | B | 10 | 15,678 | 24,671 | 0 |
| Model, upgrade from 0.3.0 with a rollback, through the rise to write version 5 | A; B | 38; 35 | 24,592; 44,973 | 30,744; 19,024 | 0 |
| Busy, `standard` | B; D | 21; 19 | 222,874; 210,909 | 11,839; 11,192 | 0 |
| Busy, `hostile` | C | 21 | 118,181 | 9,130 | 0 |
| `tests/audit` with 15 kinds of fault and peer partitions | B | 16 | 46,401 | | 0 |

| Promise | Result |
|---|---|
| P1 to P4, and one outcome for each request id on either route | Held |
| A refused commit never takes effect | Held, for 10,608 refusals in the busy runs |
| `allow_stale` is current unless it says `stale`, and then shows a committed state | Held. The model compared 53 stale replies |
| Cursors, pins, past reads, restores, copies, the feed and backups are exact, and `verify` reports no false damage | Held |
| Commits resume within 10 s | Held in the busy runs (6.8 s), the audit (5.5 s) and four trials that paused or isolated one of two zones (6.6 s) |
| Wrong clocks, the 24 hours of request ids, dedicated streams, erasure from caches, latency under overload, and the return of former roles | Not checked |

The model runs had longer gaps for single kinds of writer: 15 s in bucket outages of that length, and 10 to 25 s while nodes were paused or isolated. Those writers wait up to 25 s for
each reply, also from a failed node. The zone trials were added to measure that case through healthy nodes.

## Directed trials

| Change | Trial | Result |
|---|---|---|
| [Provisional snapshots](provisional-snapshots.md) | 2,164 commits with filters, `max_rows` and preconditions while a cold successor's first query waited, 545 of them on D | All equal the model |
| Repeated evaluation | 42 slow `patch_where` commits beside writes to their rows | All equal the model |
| [Row files](row-files.md), [releases](many-tenants.md) | 3,000 tenants on three nodes of 256 MiB, with three kills and two backups | Usages, pins and the restored backup were right. All 2,286 erased values left the bucket within 15 minutes |
| [Repeated sections](repeated-sections.md) | 23 losses of consecutive segments or of a row file | Always all rows or `corruption` |
| [Tokens limited to rows](tokens-limited-to-rows.md) | 3,000 random requests on each of three builds, to two tenants that differ only in hidden rows; every route; `lantern mcp` | Equal replies, errors and pages. Without the filter, 2,627 differed |
| [Aggregates](aggregates.md), cached filters | 750 aggregates, 750 capped searches and 12,600 counts under patches, drops, merges and restarts | Equal to a separate computation, apart from the first find |
| Vector cascade | 936 searches on clusters, duplicates and unequal norms | `offset` equals `exact`, and cold equals warm. In two dimensions under `cosine`, recall is 0.987 or more, but single searches miss all ten rows |
| Verbatim replies | Unusual JSON that each of the five releases wrote | Equal under every `select` |
| Scripts for earlier losses, wrong answers and erasures | 97 scripts on B | 93 pass, and four cannot set up. Two need a peer of write version 2, and adapted copies of the others pass |

## Finds

1. `aggregate` puts a row with `[null, 1]` only in the group `1`, unlike `count`. The manual now says so.
2. The manual said that a token with only the scope `query` cannot read `/openapi.json`, but it can.

## Second reading of the test changes

These verdicts come from the diffs. Every listed change is as strict as what it replaced, except these:

| Test | Verdict |
|---|---|
| TypeScript's uploads on a slow link | A changed workload left batches untested. A new test covers them |
| The simulation's first 60 seeds | Zones replaced the fault schedules of half of them. 60 further seeds restore the count |
| The log's protocol tests | **They cover less.** All but three moved to write version 5, although every rolling upgrade runs at 4 |
| `patch_and_its_replay_and_checkpoint_transfer_no_rows` | It allows up to 2 MiB instead of 1, but any read of a row now fails it |
| `second_copy_is_recommended_only_where_it_is_faster` | It takes 3,000 samples since it failed with 300. Its bounds are the same, but it no longer checked a recommendation from few samples. On this advice, only the median now uses 3,000 |
