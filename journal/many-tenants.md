# Many tenants: releases, rosters and scans

## The problem

With 400 wakes a second, one node held 13,430 tenants against its limit of 2,000, took 1.43 times `--memory-limit`, and needed 33 s to be taken over.
Every opening started an orphan collection, which waits two to three minutes for late PUTs and stale listings, and which blocked the release meanwhile.
The jobs over all tenants made 100 to 540 reads a second, of the 5,500 that one S3 partition allows, and each eviction started one of them.

## Who owes an orphan collection

| Option | Why not, or why |
|---|---|
| Let the release cancel it, and store a reminder as a drain does | The reminder opens the tenant again, which starts another collection. Under pressure that never ends, and each round costs three PUTs |
| Run every opening's collection detached from the tenant | It costs two LISTs for each wake. Listings share a page only if the tenants are neighbours, and 2,000 of a million are not |
| A flag in the released state that says "no orphans" | It needs write version 5, so every tenant that an earlier release has stored would block once more |
| **A release passes on what it knows of; the next epoch's collection is optional** | It needs no format, since earlier releases already store that reminder. An epoch that lasts three minutes still collects as before |

A release that cancels a merge now stores a reminder too. Before, it relied on the next opening. A crash right after a release and a late PUT still leave
orphans without a reminder, so the daily sweep compares each released tenant's keys with its manifest. Before, those stayed for ever unless the tenant was opened.

A collection that is owed, as after `compact`, could break the limit in the same way. An early release therefore runs it detached, against the released state,
and deletes its reminder afterwards. Pins get a reminder at their expiry. Cursors end only above twice the count that the memory limit allows.

An open tenant is charged 32 KiB. Before this change, a node with 13,410 open tenants took 546 MiB, of which the ledger had 156: 30 KB for each.

## The eviction sweep

| Option | Why not, or why |
|---|---|
| Record each opening in the bucket first | One more PUT and one more round trip for each wake |
| Use the plan | It lags, and it is only a cache |
| Divide the full sweep among the nodes | It still takes a million reads, in competition with the takeover |
| **A roster every 20 s, and the modification times of a listing for the gap** | No request waits. A million tenants take 1,000 LISTs, and reads only for the last four minutes' manifests |

The first draft put the node's own time into the roster. The listing's times are the store's, so the roster's own modification time is the one to compare.
Dedicated streams still need every manifest, since a collection seals a stream and must know that nothing refers to it.

## Scans

The roofline is the read limit: a million tenants take 182 s for each read that a job needs. Three things kept the jobs far from it: a concurrency of 8 to 64, ordered
buffers in which the slowest read stalls the others, and hedges, which made 1.9 reads of each manifest in a listing. A backup read manifests with the priority of fencing, which
never yields to throttling, and read each source manifest three times.

`Priority::Scan` has 192 requests in flight and hedges after 1 s. A token bucket was considered and left out: the existing limit that follows 503 responses already covers
a faster store and concurrent jobs. A larger limit for `Background` on nodes was rejected because merges would share its count.

`usage` reads a released tenant's manifest, in which an idle release stores the two figures that only the runs can tell. A page of usages in the tenant list would
halve its reads, but would add to the API and to three SDKs.

## A wrong guess: single visits do not evict steady tenants' cached data

Six tenants with 10 queries a second beside 12 visits a second to 500 others, on a cache of a tenth of the data, had a p50 of 3.9 ms alone and 4.3 ms beside the visits,
before any of these changes. The runs of an open, queried tenant are retained, and the memory tier is S3-FIFO, so a probation queue for the disk tier was designed but not built. What visits can displace is the
open tenant itself, which then loses that retention. Steadily queried tenants are therefore released last.

The disk tier exceeded its limit because a partial file has the object's id in a block of its own, and because directory entries were free. Both are charged now.

## What a wake still costs

A waking commit takes a manifest write to open, a run, and a manifest write to release, besides its share of the log. Two PUTs would need the release to keep a few records inside the manifest.
The manifest's position would then differ from its snapshot's, which recovery, backups, copies, readers and `verify` all assume to be equal. That is not built.

A creation took 14 requests. The second lookup of its name repeated two listings, the description in its reply waited for a barrier, the version record was read before it
could exist, and the marker of a restored database was read each time. It now takes 2 PUTs, 2 LISTs and 5 GETs.

## Measurements

One node with `--memory-limit 512MiB` and 20,000 tenants of one or two chunks ran on the `standard` bucket. The machine was busy with other work, and each figure is one run, so request counts are firmer than times.

| 150 waking commits a second | Before | Now |
|---|---|---|
| Most open tenants | 13,410 after 90 s, and rising | 1,750, steady |
| Resident memory | 546 MiB | 207 MiB |
| Commit p50 / p99 | 580 / 1,328 ms | 265 / 471 ms |
| PUTs for each wake, with the log's | 2.8, without any release | 3.3, with its release |

| Job | Requests for each tenant, before and now | Tenants a second, before and now | A million, extrapolated |
|---|---|---|---|
| `tenants` | 1.9 and 1.0 GETs | 540 and 1,890 | 9 min |
| `usage --all-tenants` | 1 PUT and 3.7 GETs, and 2.0 GETs | 140 and 1,210 | 14 min |
| `verify` | 3.2 GETs; 4.7 here, with second runs and 1,600 open tenants | 65 and 540 | 31 min |
| First `backup` | 10.1 GETs, and 4.0 and 2.1 in the backup | 16 and 180 | 91 min |
| Unchanged `backup`, `--keep 0` | 8.1 GETs, and 2.0 and 3.0 in the backup | 53 and 550 | 31 min |

The earlier rates are those of 3,000 to 5,000 tenants on another machine. `verify` and both backups miss their goals of 15, 60 and 15 minutes. They reached at most 2,540 reads a second of the 3,840 that their concurrency allows, and spent
0.9 to 1.7 ms of CPU time on each tenant. The sweep was not timed; it makes the same reads as the listing.
