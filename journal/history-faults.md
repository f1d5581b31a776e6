# Faults of the history and the change feed

An independent check found leaks, feeds that did not apply, and positions that did not open. Only the chosen options were built. Each figure is from one or two runs
on an overloaded machine, of the release build before and a development build after, so only large differences mean anything.

## Repeating good commits after a restore

Records hold resolved effects. A revocation by filter that matched nothing in damaged data was an empty change, and a `patch` became an
upsert that carried the damage.

| Option | |
|---|---|
| Store the whole request | It doubles every commit that mixes upserts with one filter |
| Hide the filters in an effect that does nothing | It needs no new format, but an old node would show it in the feed |
| **Store each operation that was resolved, with the range of its effects** | 3 bytes for a commit of upserts. It needs protocol version 3 |

## Row ids in aborts

Outcomes outlive every purge, and their errors named ids and values. Dropping the outcomes would let an aborted id commit. So a stored error keeps its
location, and a retry, which has the same content, fills in the rest. A retry no longer names the row that made a `patch_where` too large.

## Dead data in a copy

| Option | |
|---|---|
| Compact the copy in the background | It keeps the copy quick, but the copy's first root would hold the runs for its whole retention |
| **Rewrite the runs with dead data before the manifest** | A million small rows, 34 MB: 1.2 s if clean, 1.9 s with one deleted row. The time grows with the largest such run, so gigabytes will miss the target of 5 s |

They did, and large copies are now [cleaned after the reply](copy-cleaning.md).

## Spacing of roots

A deletion has 40 bytes and three effects, and a bulk patch may rewrite every replayed row, so 32 MiB of them cost far more than 32 MiB of chunks.
An effect now counts as at least 256 bytes, which leaves a typical commit of 4.7 kB and 7 effects as it was. A bulk patch counts as at least 4 MiB.

| History | Slowest of 12 reads | Slowest of 12 restores | Undelete |
|---|---|---|---|
| A million rows, then ten deletions of 100,000 | 0.67 s | 3.9 s, of unknown cause; the next was 1.4 s | 0.40 s |
| 150 bulk patches of 20,000 rows | 0.25 s | 0.71 s | 0.38 s |

Thinning in proportion to age would break the bound on opening any position, so it stops at four times the distance. Rewriting old pages would cost a PUT for each 15 roots.
Instead a root is judged once, before it enters a page, by costs that only the owner's memory holds. The bytes that this saves were not measured.

## The cost of consumers

| Load | Before | After | Change |
|---|---|---|---|
| One page with a nested patch of 100,000 rows | 6,375 MiB resident, 19 s | 267 MiB, 0.4 s | Records are copied into the reply unparsed |
| 5,000 idle long polls | 2.0 and 4.6 cores | 0.01 cores | A notification replaces a poll every 20 ms |
| 200 clients read old pages for 8 s | 1,387 pages, 7.4 ms of CPU each | 11,321 pages, 1.8 ms each | Archives are read through the cache |
| The same | A neighbour's commit p99 of 362 ms | 128 ms; 13,292 pages, 0.34 ms each | Their records are also not copied |

## Idle cursors

A hard limit for the node would end scans while memory is free. So the ledger evicts only for a reservation that does not fit, by idle time times size. It leaves
3% of the memory limit, or else one greedy tenant could end every cursor.
