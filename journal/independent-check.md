# An independent check of the promises

The simulation and `lantern-check` were written together with the system, so they can share its wrong
assumptions. This check was written afterwards, from the requirements and the manual, by a model that
wrote none of the product and did not read `lantern-check` or `lantern-bench`.

```sh
export LANTERN_EXECUTABLE=target/release/lantern PATH="$PWD/.tools/python/bin:$PATH"
python3 -m tests.audit --seed 1 --duration 600 [--layout dedicated] [--large-tenants] [--bulk-tenant] [--peer-partitions]
LANTERN_TEST_S3_SERVER=minio scripts/with-external-s3 python3 -m tests.audit --external-store
```

The audit imports the Python SDK, which `scripts/test-clients.sh` installs into `.tools/python`. With `--external-store`
it skips the six faults that need the simulator, and the erasure check.

It prints a verdict for each promise and exits with 1 on a violation, leaving the record, the logs and the
bucket in a directory that it names. `--record FILE` checks a saved record again. The seed fixes the order
of the faults and each client's random choices, not the timing. A run of all faults takes about 10 minutes with its check,
or 20 with large tenants and partitions. `--check-processes` sets the check's parallelism. The wait for deleted bytes
takes up to 15 more; `--erasure-timeout 0` skips it. The record takes about 350 MB of
memory for each minute of load, and several times that with `--large-tenants`.

## The promises

| Verdict | Promise | How the record shows it |
|---|---|---|
| `P1` | An acknowledged commit is saved | Every commit writes a receipt row that nothing changes. At the end all nodes are killed and their caches deleted; every committed id must have its receipt, at its position |
| `P2` | One epoch extends the log; a deposed writer's commits are neither acknowledged nor visible | No position has two commits, epochs never fall along the log, and no other receipt exists |
| `P3` | All models at one position | Each read has a scan, a get, edges, a traversal, counts, a BM25 search and a vector search. All must equal the model at the reply's position, scores included |
| `P4`, `P4-lease` | Reads see earlier acknowledgements, without and with `min_position` | The position is at least the highest one that had been returned when the read was sent |
| `P5` | One outcome for an id | All retries, concurrent duplicates on other nodes, lookups and resolves agree; at most one reply is not a replay |
| `P5-refused` | A refusal saves nothing | Some refused commits are never retried, and must resolve as aborted |
| `P5-10s` | A takeover blocks commits for at most 10 s | The longest gap between a tenant's acknowledgements. If no node ran, or the bucket was unreachable or hostile, it counts from the end of that |
| `resolve`, `reuse` | `resolve` is final; other content under an id is rejected | Resolves race with their commits; old ids are reused |
| `real-time`, `serializable` | Strict serializability | Positions respect real time. Preconditions, patches and `_where` counts hold in the model at the commit's position |
| `abort-cause` | No abort without a reason | The reported row and version existed at some position during the request |
| `invariants` | Conditional updates lose nothing | Transfers keep their total, and a counter equals its committed increments, in every read |
| `cursor`, `snapshot` | Pages never mix positions; pins survive takeovers | Slow paging during faults; the concatenated pages equal the model |
| `search-pages` | Pages with `offset` never repeat or skip a row | Slow paging of text and vector searches, with and without a pin. Without one, the snapshot may expire only if the tenant's epoch has changed |
| `indexing` | A declaration over existing rows becomes active, also across takeovers | New tenants declare both fields late. Each description has them as pending or active, and each successful search equals the model |
| `schema`, `deletion` | Declared and dropped fields; deleted and recreated tenants | Sequential clients take names through three incarnations. Busy tenants have a field dropped every few seconds |
| `past-read` | Any position or time within the retention is readable | The reply equals the model there. A time selects a position between what was acknowledged before it and what was sent after it, and always the same |
| `restore`, `undelete` | Once, and atomically; request ids keep their outcomes | Concurrent and late copies and a racing `resolve` agree on one position, and the model continues from the restored state |
| `copy` | Once, of one state, and independent | The target is exported, written under an id of the source, copied to again, and read after the source's purge |
| `feed` | The change feed reproduces the tenant | A replica equals the model at every position of every page. A restore that spans pages is compared where the cursor is empty. No interruption is excused |
| `purge` | A purge ends the history | A restore fails, and the marker falls under `erasure` |
| `backup` | One position, with all earlier acknowledgements | Incremental backups to a second store run throughout. Each is verified, restored and read through a new node; data and sampled request ids must match one position |
| `bulk` | Bulk patches and deletions commit, and are never lost | With `--bulk-tenant`: every read, copy and export of [200,000 rows](#bulk-patches-partitions-and-overload) equals the model |
| `predecessor` | A reused name shows nothing of the earlier tenant | Past reads by position and time, the description, the feed and a restore all get `snapshot_expired` |
| `lost-reply` | A repeated SDK call has one effect | A proxy drops the reply to a commit, restore, copy, `pin_snapshot`, `create_pin` or `delete_pin`, and the tenant changes before the repetition |
| `creation` | Queries do not block a creation, an undeletion or a copy | The first attempt succeeds while eight clients query the name |
| `backup-owner` | Only its own database writes to a backup | After each backup, another database's backup to that prefix and a node on it must fail. Only then is it verified and restored |
| `erasure` | The bytes of a deleted tenant, and of a deleted row in a copy, leave the bucket and live caches within 15 minutes | The files are searched for a marker string of each. A live tenant's marker must be found |
| `sigterm` | No commit fails in a drain, which ends within 30 s | Clients stop choosing the node when `/readyz` fails, as a load balancer would |
| `moves` | No commit fails in a planned move | With `--large-tenants`: every commit from 10 to 60 s after a node was replaced, while tenants move for the caches |
| `once-sdk`, `once-headers` | A call through the SDK, or with the conditional headers, takes effect at most once and in one incarnation | The calls on each tenant are [linearizable](#resent-requests) with one effect each |
| `paused-copy` | A plain request that waited on a paused node undoes nothing | The same, but each copy that was abandoned on a running node may also take effect |
| `P5-unknown` | The SDK never reports `refused` after `unknown` | A transaction with an unknown outcome is committed again |
| `pins` | Each holder has its own pin, which ends with the tenant | A pinned read returns the rows at the pin's creation, in the same order of calls |
| `filter-score` | Hidden rows count in no BM25 statistic | A search under a permission filter has the scores of the rows that a scan in the same request returns |
| `errors` | No crash, `internal` or `corruption`; commit errors have an outcome | Every reply |
| `audit-stall` | None of the product's: the audit [kept measuring](#stalls-of-the-audit) `P5-10s` | A tenant's next probe starts within 2 s of the last one's reply or timeout |

Checked by hand, once: every route, key, default, limit, error code and scope of the API reference, the
flags and variables of `dev`, `serve` and `s3sim`, a cursor after 590 s, and erasure after `/compact`.
Not checked here: recall, performance, TLS, wrong clocks, the 24-hour retention of
request ids, damaged objects in the bucket, and a takeover of 200 tenants at once. Nor are the clock echo under a stopped
clock, a late `PUT` after a declared field's drop, `retained_by`, `newer_format`, timestamps, the analyzer, the order of hybrid
searches, `load`, and the other SDKs.

## Method

Four nodes run on the simulator's `standard` profile. About 45 client threads use six long-lived tenants
and many short-lived ones, and every request and reply is recorded on one clock. The faults hit the owner
of a tenant, with a burst of commits and reads in flight: SIGKILL (one node, two in a row, all, during a
drain, during a bucket outage), SIGSTOP (30 s, 1 to 4 s, three nodes of four), SIGTERM, stale and damaged
caches, one node without the bucket, without its responses or without uploads, a bucket outage, and the
`hostile` profile. A paused node also gets reads just before it resumes, which is when a stale answer is
most likely.

A general linearizability search was not needed. After the last `resolve` every id has a position or is
aborted, so the checker replays the commits in position order on two dictionaries and compares each read
with them. The cost is linear, and every byte of a reply is checked.

`tests/audit/test_audit.py` takes the record of a short run and falsifies it in 63 ways, at least one for
each verdict but `bulk` and `indexing`, which `test_bulk_model.py` and `test_sequential_clients.py` cover; the checker must name the right promise each time. It is part of `scripts/test.sh`, and
enforces none of the three verdicts that depend on the machine's speed.

### Resent requests

The audit of 0.1 sent each request itself, and gave a tenant's name up after a change without a reply. So it never saw a second
copy arrive after a recreation. Now 24 more clients work in groups of three on one name each. They delete and recreate it, drop a
field, commit, pin and read, and the record holds each *call* as its client saw it, whatever was resent below.

| Client | Path | Copies |
|---|---|---|
| `sdk-direct` | The Python SDK with every node's URL | Its own retries |
| `sdk-balanced`, `http-conditional` | The SDK, or HTTP with the conditional headers, behind `load_balancer.py` | The balancer resends after 1.5 s without a reply. For 45% of changes it also sends a copy or discards the reply, 1.5 to 4 s later |
| `http-plain` | HTTP without the headers, behind the balancer | Only the resend after 1.5 s. The balancer ignores readiness, so paused nodes get their full share |

A second effect has no reply and so no position. `call_checks.py` therefore searches for a linearization of each tenant's calls,
including a last read from empty caches. `test_call_checks.py` has 16 histories, each with an allowed and a forbidden ending.

The first balancer closed each connection that it abandoned, and 0.1 passed `paused-copy` with 95 copies on paused nodes. With 80% of
those connections left open, and more pauses, 0.1 fails it.

An HTTP refusal describes one copy, so it counts as unknown if the balancer abandoned another. An SDK's refusal of a commit
describes the whole call, and falls under `P5-refused`. The first checker excused both, which hid the first finding below.

| Build | Seed, layout | Faults | Exchanges; calls | Violated |
|---|---|---|---|---|
| 0.1, with its SDK | 101, shared | 5 | 25,813; 3,928 | `once-sdk` in 10 of 50 tenants, `filter-score` |
| The same | 102, shared | 5 | 19,005; 4,961 | `once-sdk` in 7 of 66, `paused-copy` in 6 of 24, `filter-score` |
| `87622bd` | 102, shared | 5 | 15,962; 3,843 | none |
| `87622bd` | 103, shared | 18 | 73,047; 11,301 | none |
| `87622bd` | 104, shared, on MinIO | 12 | 44,819; 6,484 | Finding 1 |
| `87622bd` | 105, dedicated | 18 | 71,955; 11,104 | `once-headers` once, probably by the balancer's unrecorded late copy of a refused drop. It now copies only successes |
| `87622bd` | 105, with that change | 18 | 83,303; 13,226 | Findings 1 and 4 |
| `4f325e5`, debug | 107, shared | 7 | 37,801; 5,987 | none, with the first checker |
| `d33e8d8`, debug | 108, shared | 7 | 38,471; 6,184 | Findings 1, 2 and 3 |
| `d33e8d8`, debug | 109, with the SDK before and after `9e0b091` | 4 each | 14,217; 845 and 13,201; 882 | Finding 4 in the second |
| `9efa5a4`, debug | 110, shared | 4, without a 30 s pause | 18,894; 3,135 | none |

The load average reached 134, and the longest gap was 7.9 s. Erasure was skipped.

1. The SDK reported a saved commit as refused, when the balancer's second copy arrived after a deletion. `9e0b091` fixes it.
2. An owner that resumed after a pause answered a commit from the request ids of a deleted incarnation. With equal
   content, that acknowledges a commit which the new incarnation lacks: by a script, in 85 of 102 tenants on `d33e8d8` and 1 of 7 on 0.1.
3. A node that resumed after 30 s answered 504 with the outcome `refused`, for a body that it considered stalled.
4. A plain commit that was sent after a recreation, during the owner's failure, got an `unavailable` that is not retryable.

### Large tenants

With the default 10 GiB cache, the audit's tenants were always cached and never moved except in a drain. Most
had cursors, which forbid a move, and none had a run large enough to be clustered or read by range.

`--large-tenants` adds 24 tenants of 9,000 passages and limits each cache to 20 MiB. They get the whole workload
but cursors and pins, and each commit also replaces, patches or deletes passages. Each read adds a text search
(`any`, `all` or `phrase`) and a vector search (approximate or exact), with a limit of 5 and with or without a
filter. `corpus.py` checks every returned row and score, and that an exact search omits no better row. At the
end all passages are read from empty caches. Four more faults run:

| Fault | Reaches |
|---|---|
| `kill_and_settle` | Cold moves in the 30 s after a failure, and then the moves of overfull nodes |
| `kill_in_spreading`, `pause_in_spreading` | A second failure, of a source or of the new node, right after the first cold move |
| `query_after_release` | Queries on all nodes at once for a released tenant, whose reads overlap the opening manifest write |

The run prints the moves that `lantern_moves_total` showed for each rule. In the first run (seed 51, these four
faults, 65,767 exchanges, no violation) it counted 3 cold moves and 9 of overfull nodes. The logs agreed: moves
came 2 to 4 s after their tenants' takeovers and 30 s after a failure, and the idle tenant was released.
Cold moves are few, because a tenant of this size is often downloaded before they may start.

### History, backups and readers

Three tenants with a retention run at a time. Each alternates between 3 s of nine concurrent clients and one sequential step: a schema
change, a deletion with an undeletion, or a recreation. `history_checks.py` keeps the state at every position, so a restore is a lookup.
It skips the positions of a deleted tenant, and those at which a resent schema change may have taken effect.

The earlier workload never reached a reader, because its larger requests have a scan and no tenant needed half a node. `fail_reader` and
`fail_owner_of_readers` add expensive counts until a reader has answered 50 queries, check requests without a scan beside them, and pause
and kill that reader or the owner. Two large tenants now exceed a quarter of a cache, and so get cache homes. A run prints the highest
count of reader queries and home hits on one node; the former includes the unchecked counts.

The early build is a release build from before packs. The machine's load average was about 45 to 115.

| Build | Seed, layout | Faults | Exchanges; calls; backups | Longest gap | Violated |
|---|---|---|---|---|---|
| Early | 103, shared | 18 | 87,555; 12,302; 6 | 5.8 s | none. All 205 markers were erased within 643 s of the load's end |
| Early | 104, shared, on MinIO | 12 | 56,510; 6,722; 4 | 6.8 s | none |
| Early | 105, dedicated | 18 | 89,807; 12,815; 5 | 8.4 s | `backup`: finding 1 |
| Early | 106, shared, large tenants | 24 | 280,398; 20,018; 10 | 6.7 s | `once-sdk`, by the audit's own error (see below) |
| A debug build of that time | 111, shared | 18 | 90,365; 0; 6 | 6.3 s | none |
| A later release build | 112, large tenants, `fail_reader` | 2 | 27,471; 0; 2 | 4.9 s | none |
| `8573154` | 103, shared | 18 | 96,925; 13,726; 6 | 6.0 s | none |
| `8573154` | 104, shared, on MinIO | 12 | 91,142; 10,921; 5 | 7.2 s | none |
| `8573154` | 105, dedicated | 18 | 96,258; 13,717; 5 | 6.8 s | none |
| `8573154` | 106, shared, large tenants | 6 | 77,305; 6,212; 3 | 5.0 s | none; 577 reader queries, 48 home hits |
| `8573154` | 107, shared, large tenants | 6 | 79,001; 6,973; 3 | 3.3 s | none; 67 home hits |
| `8573154` | 108, shared | 4 | 17,338; 2,155; 1 | 1.5 s | none. All 43 markers were erased within 717 s of the load's end |
| `8573154` | 113, dedicated | 18 | 100,032; 14,536; 5 | 6.3 s | none |
| `8573154` | 114, shared | 18 | 97,370; 13,897; 5 | 6.3 s | none |
| `9e3f302` | 103, shared | 18 | 90,376; 12,413; 6 | 6.1 s | none |
| `9e3f302` | 104, shared, on MinIO | 12 | 73,548; 8,344; 5 | 7.0 s | none |
| `9e3f302` | 105, dedicated | 18 | 92,543; 12,962; 5 | 6.2 s | none |
| `9e3f302` | 106, shared, large tenants | 6 | 86,184; 6,320; 4 | 5.0 s | none; 77 reader queries, 114 home hits |
| `9e3f302` | 107, shared, large tenants | 6 | 70,458; 5,791; 3 | 3.8 s | none; 1,550 home hits |

Erasure was skipped unless a row reports it. On the last two builds, seeds 106 and 107 divided the six faults of large tenants and four of the others between them.

The recovery guide was also followed by a script, step by step, which gave findings 2 to 5.

| | Finding on the early build | State in `8573154` |
|---|---|---|
| 1 | One backup failed on a healthy bucket. Three tenants with about 1.5 checkpoints a second overtook it, and a fourth's blob was gone. One such tenant alone passed 36 of 36 | Changed, and not seen in 56 backups of the last two builds. It had appeared once in 25 backups, so that proves little |
| 2 | `lantern verify` right after a backup used a stale listing: it found no database, or passed with 20 of 40 tenants | Fixed and retested |
| 3 | After a restore of the database, a running client got `position_not_reached` on a tenant that was newer than the backup and created again | Fixed and retested |
| 4 | The feed lacks the schema of the `PUT` that created the tenant | Documented |
| 5 | The guide said to send the feed's changes again, although they include the bad commits and the restore | Rewritten |

In the early seed 106 a tenant seemed to return to position 0. A client's four nodes had all been replaced, and its pin retried their ports for 5 minutes,
until the OS gave one to an unrelated cluster on the machine. The client created its tenant there. The audited nodes' logs have neither those
requests nor that owner, and the final read found the tenant intact. The audit now keeps dead nodes' ports bound.

By script, on the early build: with a retention of 60 s, replaced rows and deleted tenants that nobody opened again left the bucket and the caches
after 300 s, after 312 s if all nodes were killed, and after 392 s if all were drained. The resumed owner's false acknowledgement appeared in 0 of 33
tenants there, 0 of 23 on `8573154` and 0 of 27 on `9e3f302`. No run reported the other three findings of [resent requests](#resent-requests) again.

Not checked: the scopes of the history routes, a killed `backup` or `restore` command, a restore that undoes over 32 MiB, reads while the
history expires, and whether a takeover read a pack or landed on a standby. Only the long-lived tenants of a backup are compared, and they have no retention.

### Bulk patches, partitions and overload

Every audit passed on a release whose reopened tenants ignored their bulk patches, because no `patch_where` here matched more than 20 rows.
`--bulk-tenant` adds 200,000 rows with a retention. A patch changes up to 80,000 of them, most often their `readers`, and a deletion
removes up to 20,000. Beside those run past reads, restores, undeletions, checkpoints, copies, and `lantern export` of pinned positions.
Half of the reads have a permission filter. Up to four copies at a time stay idle for 135 s, until their release, and are then read, patched
and exported, so a run needs at least 3 minutes of load.

A dictionary of 200,000 rows for each position would be too large. So each filter matches whole equivalence classes of rows, and the model holds one
row for each of 401 classes; 201 of them are single rows, which are also patched by id. An export still compares every row.

`--peer-partitions` puts a TCP proxy at each node's advertised URL, and adds four faults of 14 s: an isolated node, a node that
its peers cannot connect to, two nodes against two, and one broken link. In them 1, 1, 2 and 0 nodes failed `/readyz`, as the manual says.
Two other faults kill all nodes, or drain and restart each in turn, under 92 more query clients. There `sigterm` accepts `overloaded`, as it
does for the bulk tenant.

| Build | Seed | Faults | Exchanges | Longest gap | Result |
|---|---|---|---|---|---|
| `f51facf` | 202 | 2 partitions, both restarts | 46,521 | 2.9 s | `bulk` in 8 of 219 checks, `predecessor` in 66 of 66, `lost-reply` in 25 of 53. An export had `["everyone"]` for revoked rows |
| `f51facf` | 204 | One node killed, then all | 7,733 | 3.7 s | `bulk` in 4 of 141, before the first fault |
| Debug, with the overlays fixed | 203 | Both restarts, a bucket outage, `hostile` | 58,365 | 3.3 s | `bulk` held in 461 checks. 63% of the added queries got 429 |
| Debug, with reused names fixed too | 205 | Broken links, queried creations | 69,195 | 1.8 s | `bulk`, `predecessor` and `creation` held. An idle copy came back in a new epoch |
| The same, with the SDK fixed | 206 | 3 | 17,840 | 3.2 s | `lost-reply` held too. Another database still overwrote the backup, and a restore to a future time succeeded |

Three first attempts tested nothing or the wrong thing:

- The overload grouped rows by `$id`, which takes almost no time: none of 28,489 queries was refused.
- The foreign backup was refused even by `f51facf`, since its tenants were at lower positions. It now has one at a higher position.
- A client took the position in a copy's reply, which is the target's, for the source's, and then read a position that did not exist yet.

Not checked: vectors, edges and the change feed of the bulk tenant, its content in a backup, and an operator's copy of a predecessor.

### The release build of `1b48624`

Each ran once, up to three clusters side by side, at a load average of 2 to 64 (median 25) on 32 cores.

| Seed, options | Faults | Exchanges; calls | Longest gap | Violated |
|---|---|---|---|---|
| 211, bulk tenant | 25 | 100,330; 13,836 | 7.6 s | none. All 231 markers were erased within 691 s of the load's end |
| 212, bulk tenant, partitions, dedicated | 29 | 184,539; 23,085 | 8.0 s | `schema`: finding 1 |
| 213, large tenants, partitions | 35 | 410,114; 36,342 | 15.0 s; 8.0 s in the other faults | `P5-10s`: finding 2 |
| 214, bulk tenant, queried creations | 24 | 66,250; 7,947 | 0.7 s | none |

1. A plain commit waited on a paused owner, whose tenant had been recreated. The owner ran it in the deleted incarnation and answered
   `unknown`, not retryable, instead of refusing it. Nothing acknowledged was lost. Since `669edfd` the owner first confirms its ownership.
2. Six tenants had gaps of 10.1 to 15.0 s in the rolling restart under overload. The audit stalled, not the nodes: all 5,917 probe commits of that
   fault succeeded within 1.4 s. But for 36 s the 30 probe loops spent a median of 8 s between requests, where they wait on the `stop_event` that all
   clients share. Loops with a timeout of 0 slowed from 5 ms to 3.8 s too. That matches a convoy on the event's lock, which was reproduced without Lantern:
   with 120 loops and 6 busy threads, holding the lock once for 0.3 s raised the median wait from 0.2 to 5.3 s, measured 8 to 20 s later. Busy threads alone did not.
   So the bound was not measured in those 36 s. The audit [has been repaired](#stalls-of-the-audit) since.
3. By reading: each restart extended the wait for restarting nodes, without a limit. In a simulated cluster, ten staggered restarts blocked commits for
   16.5 s, and a crash loop beside a dead node for 18.3 s. `879a7b1` limits the wait to 6 s, and the longest outage of 200 seeds was 8.9 s.
   The test's crash loop ends at the dead node's eviction. A longer one kills successors, which starts the bound again, and took 13 to 17 s in 3 of 30 seeds.
   A second reader checked that change from the code, one failure's trace and the output of the 200 seeds, without running the test:
   - It is right: the guarantees already excluded a successor's failure, and in the trace only tenants that went to the crashing node exceeded the bound.
   - It is strict for the 6 s limit: without it the restarts postpone the eviction, so the loop continues beyond 10 s. The `break` never applies to the
     staggered restarts. But it tests the member count, not which member was evicted, and nothing asserts a minimum number of restarts.
   - It is **narrower** than its first form. A node that crashes every 1.6 s is repeatedly chosen as successor: two tenants reached epoch 7 and committed
     only after 16.1 s, although another node was healthy throughout. That is not fixed, and the test no longer covers it.

Both fixes have simulated tests, and two audits ran on a build with them. Seed 216 with the bulk tenant violated nothing in 25 faults and 141,352 exchanges;
its longest gap was 6.2 s. Seed 212 was repeated: 29 faults and 180,371 exchanges. Its record was checked in parallel with the audit's functions, which found
no violation, including of `schema` and `P5-10s`. The check of its bulk tenant was stopped before a verdict. Both skipped erasure.

The audit does not check staggered restarts, the daily sweep, the bound on 100 Mbit/s links,
the feed's `resolutions` and `base64` vectors, or that a copy holds no deleted rows.

### Stalls of the audit

These runs used the simulator of `f51facf` and nodes of a later release build, at a load average of 27 to 105.
Seed 213 ran with large tenants and only the rolling restart under overload, once before the [repair](test-changes.md#the-audits-own-stalls) and once after it.

| | Before | After |
|---|---|---|
| Threads that waited for an `Event`'s lock, in stack samples every 2 s | 0 for 110 s, then 82 to 104 until the overload ended | No lock |
| Longest gap between commits | 9.7 s | 1.0 s |
| Longest time without a probe | Not recorded | 0.6 s |
| Exchanges; violations | 30,155; none | 43,564; none |

That confirms the convoy. Before it formed, the audit was slow too: drains that took 1.1 to 1.3 s by the nodes' logs were recorded as exits after
20 to 25 s, which includes starting the burst's threads. So the 92 added clients moved to another process. The gain of each change was not measured.
With large tenants the audit's process still uses a whole core, and faults last longer than their nominal time.

The first repetition of the whole seed lost its record when the machine ran out of memory. The second **violated nothing** in 35 faults, 447,871 exchanges
and 35,409 calls. Its longest gap was 6.6 s, or 1.9 s in the rolling restart, and the longest time without a probe was 1.3 s. It took 28 minutes and
over 11 GB, and skipped erasure. One more start was stopped after a minute: a node of `f51facf` had created its cluster, at write version 2 instead of 3.

### The time of the check

Seed 216 with the bulk tenant took 547 s for 25 faults and 131,611 exchanges. Its longest gap was 5.7 s. It violated only `errors`: a paused node
died in the second in which the shell that had started the audit exited. A stopped `sleep` gets SIGHUP in the same situation.

The check of that record took 76 s; the 12 minutes of earlier runs were not reproduced. Of the histories' CPU time, 93% went to the expected results of bulk
searches, each of which scanned 200,000 ids for the first ten. They now merge the classes' sorted ids. The causes of feed interruptions are computed once
instead of by an exponential recursion, and tenants are checked in parallel. Four processes take 22 s, of which 15 s load the saved record.

### The promises added after `05741b2`

| Promise | Workload | The check fails if |
|---|---|---|
| A change of a pin takes effect once | The opposite change precedes the SDK's repetition | The proxy removes `Idempotency-Key` |
| The feed describes any restore, also across a field drop | Half of the consumers send a cursor. `--bulk-tenant` adds restores of 50 MB, whose pages are read slowly between commits | Any page loses one row, or the feed is interrupted |
| A copy is cleaned after its reply, also if nodes crash and nobody uses it | `kill_all_after_copy` copies 50 MB with a deleted row, and reads the copy only after the erasure check | A marker stays, or the copy lacks a row |
| `increment`, `add` and `remove` take effect once | On a row that nothing replaces, in `patch_where`, and on up to 80,000 rows of the bulk tenant | A sum or an array differs |
| Pages with `offset` | See `search-pages` | A hit is skipped or repeated, or a snapshot expires within an epoch |
| Indexing in place | One client throughout, and 12 tenants in `kill_all_in_indexing` | An index lacks a row, or a declaration is lost or stays pending |

Each failure in the last column is a test. Seed 220 ran six faults on a debug build without a violation, and reached the cases: 65 pages ended
within a restore, 10 searches expired, and 4 tenants were still indexing after a takeover. By script, a copy whose node was killed at the reply held
the marker in two objects, which were gone after 146 s.

Not checked: `vector_fields_generation`, the quotas of an erased damaged tenant, `history_bytes`, the limit of 256 keys, approximate or hybrid pages of
large runs, and a restore, copy or change of language with a pending declaration. Nor are the new search options and filters, which faults do not affect
separately.

### A move to a full cache

By script, once for each build. The target's cache of 20 MiB held 19 MB of queried tenants. A third node had 97 MB that cursors kept from moving,
so the planner regarded the target as having space for the tenants of a busy node.

| Build | Moves | Misses on the target in 60 s |
|---|---|---|
| `f51facf` | 4 completed | 4,236 |
| A later release build | All 31 abandoned, with `Cold` | 0 |
| `c40cf9c`, debug | All 29 abandoned, with `Incomplete` | 0 |
| `8de74fb` | All 28 abandoned, with `Incomplete` | 0 |

A drain moves its tenants in any case. On that release build, its target then reported 0 for both `cold_bytes` and `cache_excess_bytes` for over
30 s, while 16 MB of queried payload was missing. `c40cf9c` reported them at once, but also counted the tenants of abandoned moves as excess.
`8de74fb` is right in both cases.

### The release build of `8de74fb`

Each ran once, side by side, at a load average of about 20 to 40 on 32 cores. No tenant went over 0.7 s without a probe.

| Seed, options | Faults | Exchanges; calls | Longest gap | Violated |
|---|---|---|---|---|
| 231, bulk tenant | 27 | 141,845; 17,221 | 5.8 s | none; erasure skipped |
| 232, bulk tenant, partitions, dedicated | 31 | 201,056; 24,916 | 6.1 s | none; erasure skipped |
| 233, bulk tenant | 7 | 40,310; 5,577 | 4.6 s | none. All 88 markers were erased within 615 s of the load's end |

Seed 233 used `--faults kill_all_after_copy deletion_in_drain kill_all_in_indexing kill hostile short_pauses`. So erasure was checked neither after all
faults nor in the dedicated layout. Large tenants, and so `moves`, last ran [before the planner's final changes](#stalls-of-the-audit).

`3781adb` then changed the collection of packs. Its author ran the audit on it with seed 234, large tenants and
`--faults fail_owner_of_readers kill_all rolling_restart_in_overload pause kill`: no violation in 103,261 exchanges, and a longest gap of 4.7 s.
That run skipped erasure, and counted neither a reader's query nor a move for the caches.

Before that, seed 221 ran with the options of 232 on a debug build of `c40cf9c`: no violation in 200,837 exchanges, and a longest gap of 7.3 s.

## Runs

All but those of `fa9f44b` ran on a shared 32-core machine with a load average of 10 to 170, which inflates the gaps. A probing
client's 3 s timeout can add to them too. The counts of faults grew with the audit.

| Build | Seed, layout | Faults | Exchanges | Longest gap | Violated |
|---|---|---|---|---|---|
| `52eabe6` | 1, shared | 12 | 45,496 | 4.0 s | none |
| `52eabe6` | 2, dedicated | 12 | 45,795 | 4.3 s | `erasure`: 5 of 174 deleted tenants |
| `52eabe6` | 3, shared; 4, dedicated | 14 each | 52,740; 50,506 | 5.2 s; 4.8 s | none; erasure skipped |
| `52eabe6` | 5, shared | failed uploads, paused majority | 7,031 | 15.2 s | `P5-10s` |
| `32c7ece` | 6, shared | deletion around a drain | 5,142 | 0.6 s | `erasure`: 3 of 15 |
| `7a9633d` | 6, shared | the same | 4,076 | 1.1 s | none |
| `7a9633d` | 12, dedicated | 18 | 65,988 | 9.8 s | none; erasure skipped |
| `7a9633d` | 11, shared | 18 | 63,582 | 12.1 s | `P5-10s`, by the audit's own pause (see below). All 166 deleted tenants were erased |
| `3aad6bb` | 13, dedicated | hostile, short pauses | 37,113 | 3.7 s | none; erasure skipped |
| `b51393e` | 14, shared | 18 | 73,983 | 11.1 s | `P5-10s`, by the audit's own pause; erasure skipped |
| `84b93f1` | 24; 25, shared | short pauses, paused majority | 17,553; 17,111 | 9.4 s; 10.1 s | `P5-10s` in the second; erasure skipped |
| `60b1f6b` | 14, shared | 18 | 82,879 | 6.8 s | none; erasure skipped |
| `046e797` | 25, shared | short pauses, paused majority | 29,238 | 7.7 s | none; erasure skipped |
| `046e797` | 2, dedicated | 18 | 90,366 | 6.4 s | none. All 212 deleted tenants were erased within 679 s of the load's end |
| `ba975d5` | 31, shared | 18 | 87,736 | 7.7 s | none. All 224 deleted tenants were erased within 717 s of the load's end |
| `ba975d5` | 32, dedicated | 18 | 84,344 | 8.8 s | none; erasure skipped |
| `0b6c4f3` | 41, shared; 42, dedicated | 18 each | 84,313; 82,030 | 6.3 s; 6.2 s | none; erasure skipped |
| `fa9f44b`, on machines of their own | 34, shared; 35, dedicated | 18 each | 86,815; 87,346 | under 10 s | none; erasure skipped |
| `f3cbc4f` | 52, dedicated, large tenants | 22 | 195,171 | 6.8 s | none; erasure skipped |
| `7cab01b` | 61, shared; 62, dedicated | 18 each | 82,752; 90,300 | 6.2 s; 6.5 s | none; erasure skipped |
| `7cab01b` | 63, shared; 64, dedicated; large tenants | 22 each | 202,911; 204,057 | 8.0 s; 6.3 s | none; erasure skipped |
| `7cab01b` | 65, shared | deletion around a drain, a kill | 12,673 | 1.6 s | none. All 32 deleted tenants were erased within 272 s of the load's end |
| `83edeac` | 71, shared; 72, dedicated | 18 each | 84,120; 85,116 | 6.1 s; 6.1 s | none; erasure skipped |
| `83edeac` | 73, shared; 74, dedicated; large tenants | 22 each | 198,637; 205,428 | 6.3 s; 8.7 s | none; erasure skipped |
| `83edeac` | 75, shared | deletion around a drain, a kill | 12,576 | 1.6 s | none. All 31 deleted tenants were erased within 272 s of the load's end |
| `bfc99a5` | 81, shared; 82, dedicated | 18 each | 83,338; 81,008 | 6.1 s; 6.4 s | none; erasure skipped |
| `bfc99a5` | 83, shared; 84, dedicated; large tenants | 22 each | 207,935; 195,472 | 6.9 s; 6.8 s | none; erasure skipped |
| `bfc99a5` | 85, shared | deletion around a drain, a kill | 9,033 | 1.7 s | none. All 25 deleted tenants were erased within 723 s of the load's end |
| `9545d8b` | 91, shared; 92, dedicated | 18 each | 80,526; 91,467 | 6.2 s; 6.7 s | none; erasure skipped |
| `9545d8b` | 93, shared; 94, dedicated; large tenants | 22 each | 200,823; 203,778 | 6.9 s; 7.0 s | none; erasure skipped |

The five runs of `7cab01b` ran side by side, once each, and so did those of `83edeac` and `bfc99a5`. The last two
builds used the default `--duration`, which injects each fault once, and seeds 75 and 85 used
`--faults deletion_in_drain kill`. Seeds 63 and 64 together showed 14 cold moves and 15 moves of overfull nodes;
seeds 73 and 74 showed 15 and 12, the 12 all in seed 73; seeds 83 and 84 showed 24 and 16. In seed 85 the last
marker was in the cache of a former owner, which drops such objects only after 10 minutes.
On these three builds, erasure was checked neither after all faults nor with large tenants.
The four runs of `9545d8b` also ran side by side, once each, with the default `--duration` and beside CI. Erasure was
not checked on that build. Seeds 93 and 94 showed 22 cold moves and 1 move of an overfull node.

No run in this table lost a commit, showed an uncommitted write, gave an id two outcomes or returned a stale or wrong read.
The longest gaps that are the cluster's come with three nodes of four paused; with large tenants, a single kill took about 2 s.

## Findings

| Severity | Finding | Found by | State |
|---|---|---|---|
| High | A 404 from the credential endpoint or a proxy was taken for a missing key. An existing tenant got `tenant_not_found`; a missing `trim` would defeat the verification of a seal | Reading `object_store`, then a mock endpoint | Fixed and retested. A HEAD still cannot tell a proxy's 404 |
| High | A tenant deleted just before its owner drained kept its runs in the bucket, and former owners kept them in their caches, indefinitely | `erasure` | Fixed and retested |
| High | A takeover makes almost no progress if the tail downloads too slowly: no tenant opened in 125 s with a 197 MiB tail at 100 Mbit/s. See [below](#a-tail-that-downloads-slowly) | Reading `bfc99a5`, then by hand | Fixed in `9545d8b` and retested once: the first commit came after 46.7 s |
| Medium | A node whose PUTs failed while its GETs worked kept its tenants, which could not commit | Reading, then `P5-10s` | Fixed and retested: 4.1 s |
| Medium | A longer probe timeout under congestion added to the challenge of a minority, so a takeover took up to 10.1 s | Reading the change, then `P5-10s` | Fixed and retested: 7.7 s |
| Medium | A recreated tenant started at the deleted one's last position. An old cursor ended early with a 200, and an old `position` precondition passed | By hand | Fixed and retested |
| Medium | A cache file with another run's valid blocks was served, so one tenant read another's row. It takes a misdirected write or a restored disk | Reading, then by hand | Fixed and retested |
| Medium | A late forwarded copy of a commit could commit again in a recreated tenant | Reading; never reproduced | Fixed by a fence; the fix was read |
| Medium | A node of `0be4373` cannot join nodes of `cbbeb68`, so the documented rolling upgrade stops at the first node. The probes gained fields, and peer messages have no version | Reading, then by hand | Not fixed, since neither build was released. The manual now says that such a release needs all nodes stopped |
| Low | A cursor that was opened while a move's target warmed its cache expired with the move | Reading | Fixed; the fix was read |
| Low | A query's wait for the cold query gate, up to 5 s, does not count towards `timeout_ms` | Reading | Fixed; the fix was read. The timeout's message now names the time that remained, not the requested `timeout_ms` |
| Low | An expired pin of an idle tenant kept deleted rows in the bucket | By hand | A tenant with pins is no longer released when idle; the fix was read. After another kind of release they stay until its next use, as documented |
| Low | A `position` precondition beyond the end of the log passed | By hand | Fixed and retested |
| Low | Two transient S3 errors were not retried, proxy variables were ignored, and a failed bulk delete lost its cause | Reading | Fixed; the fix was read |
| Low | `object_store` refreshes credentials 5 minutes early and fails every request while that refresh fails, although the old ones are valid | Reading | Fixed by a refresh in the background; the fix was read |
| Low | `DELETE /fields/a.b` returns 200 and leaves the nested value | By hand | Documented: only top-level fields are dropped |

### A tail that downloads slowly

`bfc99a5` changes how `lantern-log/src/tail.rs` forgets failed reads. By reading, it loses no record and caches no
stale absence: errors still reach the reader, only slots that are known to have held a segment are read, and an
absence is still checked against the trim. No lock on the segment map is held across an await.

But `SEGMENT_RETENTION` clears that map after 10 s, including reads that still wait in the `ReadWindow`, and does not
cancel them. The reader then prefetches the remainder again, behind those reads. If the remainder takes over 10 s,
the new entries expire before they start, and the reader advances one slot for each download of the remainder. That
puts the threshold at about 20 s for the whole tail, hedges included. Before `bfc99a5`, a reader continued one slot
at a time instead. The cause is from reading; the table is measured, once for each cell.

One node with 40 tenants was killed, and a new one was sent commits for at most 125 s. The sizes are the simulator's
`bytes_out`, which includes hedges.

| Tail | Limit on downloads | `7cab01b` | `bfc99a5` |
|---|---|---|---|
| 122 MiB, 137 segments | 170 kB/s for each request | Commit after 10.1 s; 324 MiB | Commit after 10.4 s; 324 MiB |
| 197 MiB, 966 segments | 55 kB/s for each request | No tenant opened; 925 MiB | No tenant opened; 1,990 MiB |
| The same | 100 Mbit/s in total, by a proxy; one copy takes 17 s | No tenant opened; 1,216 MiB | No tenant opened; 2,242 MiB |

`9545d8b` postpones the expiry while any read of the stream is pending. The last row was repeated on it, once: the
first commit came after 46.7 s and 757 MiB. That is still 3.8 times the tail, and far over the 10 s of `P5-10s`, which
one copy's 17 s already rules out. `bytes_out` grew faster than the proxy's limit, so it includes responses that were
never delivered, probably cancelled hedges; that was not verified. The script stops at the first commit, when 2 of the
40 tenants had opened. The other two rows were not repeated. The audit's own runs do not limit bandwidth, so they
cannot show this.

By reading, the fix changes only how long results stay in memory, and the count of pending reads falls on success and
on error. A tail now stays in memory for as long as it downloads. The count is checked every 10 s, so the expiry can
come right after the last read, and a tenant that is claimed later then downloads the tail again.

## What this check got wrong or missed

- Its first four full runs never tested `P5-refused`: nodes hold and resend requests so well that no commit
  was only ever refused. Verdicts with no checks now print `untested`, and one fault forces refusals.
- It reported gaps of 11.1 and 12.1 s for all tenants at once. In both records no request started, ended or
  timed out for that long, so the audit itself had stopped. Such pauses grew with the record, as those of
  Python's garbage collector do. With the collector off, the same seed had none; no limit was changed. The
  9.8 s of seed 12 came at the same record size, but that record was not kept.
- Its first run passed `erasure` on a build with two erasure bugs. One fault now produces both cases.
- It missed a deleted edge that came back after a merge with a run without edges, which was found and fixed
  elsewhere. Every run of its busy tenants has all four models. Tenants with sparse runs were added for
  that, but 70 s of them did not trigger the bug on the old build either: it needs a rare order of merges.
- The first run of all faults with large tenants ended in the audit's own error: it kept its connections to
  dead nodes, and `select` rejects descriptors above 1,023. It now closes them and uses `poll`.
- A run sends only a few hundred requests a second, on tenants of at most some 10,000 rows, so it reaches
  neither overload nor runs of several objects. The cold query gate and the transfer pacer run, but nothing
  shows that they ever make a request wait, and the nodes use static credentials. `83edeac` changes only the
  limits of those two, so its runs do not measure its effect. By reading, it admits twice as many later queries
  as before while the I/O threads are saturated; whether commits are then refused more often was not tested here.
