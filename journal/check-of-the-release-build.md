# A check of the release build

A tester who wrote none of the code checked the release build of `ebc59c7e` on real processes. **No run lost an acknowledged commit, saved a refused one or gave a wrong answer.**
The finds are two slow cases, which are now known issues. Each run had three or four cores of a busy machine, so this judges answers, and says nothing about speed or full size.

## The promises

| Source | Promise | Result |
|---|---|---|
| The brief, and the [guarantees](../docs/guarantees.md) | P1: an acknowledged commit survives, from the bucket alone | Held |
| | P2 and F1: what a deposed writer uploads after a pause of 30 s never counts | Held |
| | P3: rows, vectors, text and edges change at one position | Held |
| | P4: a read includes every earlier acknowledgement | Held |
| | P5 and F3: a request id has one outcome, and a refusal saves nothing, also under throttling | Held for single commits, batches and the SDKs |
| | P5: commits resume within 10 s while the bucket is healthy | Held in the busy runs, with at most 7.6 s. The model runs cannot tell, as explained below |
| | F2: a takeover of 200 tenants | Not checked; the busy runs have 24 |
| | `allow_stale` is current unless it says `stale`, and then has a committed state | Held. The model compared 47 stale replies |
| | Damage gives `corruption` and never a wrong answer; `verify` reports no false damage | Held in 23 losses of segments or row files, and with overwritten cache files |
| [API](../docs/api.md), [history](../docs/history.md) | Pins, past reads, cursors, restores, copies, undeletes and the feed are exact | Held |
| | `POST /v1/query` ranks as one tenant would, at the returned positions | Held |
| [Access](../docs/access.md#tokens-limited-to-rows) | A token limited to rows sees no hidden row, and a revocation applies to the next query | Held, also on readers under faults |
| [Cluster](../docs/cluster.md) | Shards and readers change no answer | Held |
| | One failed holder fails no query | One query timed out during six such faults. Find 2 is the probable cause |
| [Backups](../docs/backups.md) | A backup has every commit that preceded it, and keeps a tenant's last copy | Held |
| [Search](../docs/search.md) | Recall@10 is at least 0.95 | Held |
| | `limit_per` excludes capped values through the index | **Not after a bulk patch** (find 2) |
| [Clients](../docs/clients.md) | A hedge passes a paused node behind a load balancer | **Not always within 10 s** (find 1) |
| [Upgrades](../docs/upgrading.md) | Nodes run beside 0.3.0 under load, and can be rolled back | Held |

## Recorded runs

Clients recorded each request and reply, with fresh randomness. The faults were SIGKILL, pauses and partitions of one node or a whole zone; restarts of all nodes with empty, old or swapped disks;
drains and rolling restarts; bucket partitions and outages; lost responses; and delayed writes. The *model*, *busy* and *search* runs are those of the [previous check](check-of-shards-and-direct-commits.md).
In the new *hot* run, exact searches with a token limited to rows overload a tenant's owner, while commits grant and revoke the nearest rows.

| Run | Faults | Commits | Queries | Violations |
|---|---|---|---|---|
| Model, two zones | 18 | 21,603 | 38,054 | 0 |
| Model, `hostile`, three zones | 20 | 28,977 | 52,940 | 0 |
| Model, upgrade from 0.3.0 with a rollback, through the rise to write version 5 | 29, and 5 replacements | 84,065 | 114,297 | 0 |
| Busy, six nodes in three zones. The longest gap was 7.6 s | 21 | 289,701 | 15,238 | 0 |
| Busy, `hostile`. The longest gap was 5.3 s | 19 | 146,403 | 11,353 | 0 |
| Busy, with delayed writes | 14 | 203,814 | 15,492 | 0 |
| Search, sharded over three zones, with 242 requests to `POST /v1/query` | 14 | 4,304 | 1,771 | 0 |
| Search, sharded, where one holder at a time fails | 6 | 3,136 | 1,103 | 0 |
| Hot, with three rolling restarts. Readers answered 2,721 requests | 11 | 7,073 | 3,891 | 0 |
| The Python and TypeScript SDKs, with lost replies | 8 | 11,780 | 315 | 0 |
| All three SDKs through nginx, on MinIO | 13 | 15,366 | 952 | 0 |
| Busy, with faults of the bucket, on a debug build of `8c90a815` | 13 | 149,628 | 13,269 | 0 |
| Busy, with faults of zones, on that build. The longest gap was 5.2 s | 13 | 135,100 | 12,237 | 0 |

The last two runs cover the changes after `ebc59c7e`. The longest gap of the first of them was 18.7 s, in a bucket outage of 15 s.
The model runs had gaps of up to 26 s for single kinds of writer, each during a pause or a partition. Those writers also send to the failed node, and wait up to 25 s for it.

**The checkers can fail.** The model's checker caught 7 of 7 falsified records, the search checker 6 of 6 in each run, and the hot run's 4 of 4. The busy checker caught a removed and a refused row,
the comparison of tokens a token without its filter, and that of backups a falsified row. The two checkers of the SDKs and that of random histories were not falsified.

## The latest changes

| Change | Trial | Result |
|---|---|---|
| No takeover for delayed writes | The store delayed 20 to 70% of all writes 13 times, and all writes of one node 4 times | No takeover in the former, and takeovers in each of the latter. Commits waited up to 9.8 s at 70%. The build before the change also had none in two trials, so this shows no gain |
| Draining readers and owners answer queries | The hot run | Every reply was exact, and every drain ended |
| Batched reads of the cache disk | Both search runs dropped the cache files from the page cache twice a second | Every reply was exact |
| History above the engine | 5,326 random changes under 19 faults, with 3,287 past reads, 477 restores, 247 copies and a replica of the feed | All states were equal |
| [Listings in ranges](listings-of-a-backup.md), and last copies | 12,000 tenants whose names sort unlike their keys. The backup lost 40 manifests, of which the source had damaged three, and four runs expired generations | Every restored tenant was right, and the three last copies were restorable |
| None | Nine hard distributions of 36,000 vectors, compacted, with outliers and half replaced | The mean recall is at least 0.993 at 10, and 0.995 at 50 and 100. Approximate hybrid searches share 88 to 100% of the exact top ten, as in 0.3.0 |
| None | 1,200 random requests to two tenants that differ only in hidden rows | Equal replies |

## Scripts of earlier bugs

Of the 97 scripts for losses, wrong answers and erasures, 93 pass on `b55fb1fc` and on the release build. Four cannot set up, as before. Two need a peer of write version 2, which can no longer join.
One expects a segment for each commit, and one an import that outlasts a rollback; their adapted copies pass. The 12 cases for the bugs that were open in 0.3.0 pass on both builds.

The 46 scripts for isolation, outages and other promises ran only on `b55fb1fc`, and 44 pass. One expects a bulk patch above the documented effects limit to succeed, and the other is find 1.
On that build, 1,040 new simulation seeds passed, 200 of them with `--history` and 100 with `--indexing`. A seed takes 1.8 CPU seconds in a debug build.

## Finds

**1. Hedges can follow an attempt to a paused node.** Behind nginx's round robin over three nodes, 2 of 20 and 4 of 17 commits of the blocking Python client took over 10 s, and up to 26 s.
The hedges start after 3, 6, 12 and 24 s, and the balancer can send each to the same node. A fixed interval was rejected, because it would restart a slow healthy query every 3 s.

**2. `limit_per` reads every row of a bulk patch.** Four queries of the run with failing holders timed out, and their bodies were not logged. Two diagnostic runs, one of them on `b55fb1fc`, had five more timeouts and no violation.
All five had a `limit_per` that could not fill the limit. My first guess was that such a search always reads the whole tenant, but it read 40 to 70 rows.
Without faults, after a `patch_where` of that field in 12,000 of 80,000 rows, it read 12,000. That took 0.2 s on one node with a large cache, and over 10 s on six nodes with caches of 28 MiB. The replies that arrived were right.

## Second reading of the test changes

An [earlier reading](check-of-backups-loads-and-import.md) had matched the deleted tests of holds and of the load fence only by name. This one compared their bodies in 0.3.0 with the present tests.

| Tests | Verdict |
|---|---|
| `holds.rs`, `held_copies.rs`, `purge_advice.rs`, `known_issues_holds.rs` | **Six cases had no test of their new outcome**, and have one now: a backup at any moment of a replacement, a future `--at`, a running adoption, a backup without a record, a lost newest manifest, and a killed restore whose generation expires. The others are as strict |
| `load_tickets.rs` | **A declaration between a refusal and its retry was untested.** `held_commit_follows_a_declaration_that_precedes_its_confirmation` covers it. The matrix is stricter than the other deleted tests |
| `test_edited_exports.py` | **Rounded parts and partition keys were tested only for earlier exports.** A new test covers the present format |
| `inherited.rs`, `forwarded_purges.rs`, `known_issues_history.rs` | As strict, with more cases and a shorter erasure time. The cases of a peer or a write of version 2 or 3 cannot occur any more |
| `outdated_latencies.rs` | **Weaker.** The test of a slow store and an outage allowed no stall in 8 seeds, and failed in a fifth of its executions. It now allows 14 in 100, beside an expected failure. The test was right and the system is not fixed, as the known issues say. The test of a pause is as strict |
| Deleted tests that the journal did not name: two copies of a segment, the SDK's reply timeout, the phrase limit, and indexing in format 3 | Each mechanism is gone or extended, and has a test of its new outcome |
| The seeded attribute of tests in virtual time | It changed no limit, workload or fault seed. Each run now has the same schedule, so CI explores fewer of them |
| The SDKs' commit after a recreation | The old test was wrong: it raced a reply against `age_ms`. The new one has the same assertions, and a second test covers the other side of that rule |
| `draining_reader_answers_queries_until_it_has_moved_its_tenants` | It got a fifth node before its first commit. With four, a few refusals remain during the moves, with or without the fix, and no test covers that |

All added tests pass without a change of the product. Two first failed on my wrong guesses of the outcome, and both outcomes are safe refusals.
While a run with `--keep 0` is in progress, `--at` finds no generation. A prefix with a killed restore whose generation has expired accepts no other restore.

## Not checked

A hung cache disk, wrong clocks, dedicated streams, Azure, the 24 hours of request ids, the Rust SDK's batches, and the replacement of the compaction policy's test of churn.
The 10,000 simulation seeds and the mutations were not part of this check. Only the two busy runs used the build with the last two product changes.
