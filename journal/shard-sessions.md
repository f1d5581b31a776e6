# Sessions on the holders of shards

## Problem

[The design of shards](shards.md) let a holder keep nothing between phases, and counted two further evaluations of a filter. But `boost` and `limit_per` send up to 150 phases in sequence,
and each evaluated all filters, looked up the postings, and scored all rows of a prefix again. A search of 2 s timed out. Searches of several tenants use the same phases.

## Options

| Option | Judgement, by reasoning except for the last |
|---|---|
| Send fewer phases | It would need a second implementation of `boost` and `limit_per` on the holders, and the next operator would bring the bug back |
| Return the filter's bitmap, and send it with later phases | No state, but a shard of 7 million rows has 0.9 MB of bitmap for each phase |
| Cache bitmaps by the hash of the filter | It leaves the postings, the scores of patterns and the decoding of the filter, which alone made a search with 10,000 ids ten times slower |
| **One task for each request and shard, which owns a `PartSearcher`** | Built. The holder runs the code of a plain tenant with the same caches, so a later operator gets them too |

The searcher borrows from its snapshot and its caches borrow from the search, so they live in one `async` function, which gets the phases through a channel.

A session is only a cache, [with a memory limit](bugs/many-searches-exceeded-the-memory-of-a-session.md). A phase names its filters by id, and omits those that the shard has answered a phase with. If the session lacks one, the owner repeats the phase in full.
So hedges, failures and expiry need no protocol. A holder shows that it keeps sessions by returning the id; one of 0.4.0 does not, and gets every phase in full.

## Hedges

With sessions alone, the phase that evaluates a slow filter would still run on both holders, which by itself doubles the CPU time. Half way to a hedge, the owner now asks the holder how long the session
has computed, and hedges only once the phase has lasted four times that. A holder that is paused, queued or waiting for the bucket is hedged as early as before. Later phases go to the holder that answered last.

## Dead rows at full size

This is by reading. The owner hashed and compared the dead rows of every changed run in each phase, which is 6 MB for 50 million rows. It now does so once for each query. A holder kept 8 versions of them,
and a difference refers to the version of the last answered query. At 20 queries a second on a holder, a phase of 350 ms would have lost that version, and the owner would have encoded whole bitmaps just when the
holders were slow. A holder now keeps 32 versions, and applies a difference before the waiting searches run.

## Figures

These are CPU seconds of all nodes for one search, with the tester's data, on a development build and a busy machine. Before the change, both searches timed out after 10 s.

| Search | Plain | With sessions |
|---|---|---|
| 400,000 rows on 4 nodes, five searches of 141 to 147 phases | 2.6 to 3.7 | 2.6 to 4.2 |
| 250,000 rows through `POST /v1/query`, three searches | 1.6 to 1.7 | 2.0 to 2.2 |

**A cheap query still costs many times a plain one**, because each phase is a message. The model of `corpus` with 250,000 rows on 15 nodes took 1.95 cores before and 2.03 after, once each, for 30 queries and 200 commits a second.
The owner took 0.4 cores of those, 60% of it on the I/O threads, and no function had over 9%.

The tester's differential load had no mismatch on the new build, nor with every second node on the build before it. Beside 0.4.0 it had 2 mismatches, and 7 across tenants.
The three that I read had a decay, whose ranking of undated rows this release has changed.
