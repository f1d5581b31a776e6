# Query execution

Figures come from the `operations` example on a shared VM (single runs, noise up to 2×) unless another source is named.

## Traversals and hubs

A breadth-first search that expands a whole level before it applies the limit reads all of a hub's edges. Results are ordered by hop
count and id, and each label's neighbors are stored in id order, so the last step keeps only the smallest ids and skips the rest of a
label once it has enough. 100 rows of a hub take 0.4, 0.8 and 0.6 ms with 1,000, 100,000 and 1,000,000 edges.

Going *through* the hub was the worst gap of all operations. The first version read 256 adjacency lists a round, with one cursor for
each list and part and 64 of them in flight. Neighbouring lists share a block, so those 64 were often a single GET.

| Through the hub | Warm CPU | Cold, simulated |
|---|---|---|
| 100,000 neighbors, a cursor for each list | 848 ms | 27.5 s, 573 GETs |
| 100,000 neighbors, 4,096 lists a round in one batched lookup for each part | 531 ms | 2.5 s, 74 GETs |
| 1,000,000 neighbors, before (10 runs) and after (3 runs) | 13.9 s, 6.6 s | 289 s, 19.8 s |

A separate prefetch in front of the cursors came first and was replaced, unmeasured, by the batched lookup, which needs no second pass.
What remains is a key search and a few allocations for each node and part, because edges name their ends by id and not by ordinal.

**A wrong measurement.** The first run at a million rows showed 45 ms of CPU for the edges of one row. Without a disk tier `/warm`
keeps no large run, so the query waited for the simulated bucket, and a merge ran on the same thread meanwhile. The benchmark now waits
for merges and sends each request once before it times it.

## Cursors

A cursor holds the position and the last id, not the sort value, which may be a megabyte; the next page reads that row again. It is
checksummed with the tenant and the query but not signed: a forged cursor can only choose a starting point among rows that the request
may read, and its row must pass the request's filters.

## What the comparison with the reference model found

- **A patch restored a dropped field** (seed 303). A patch read its row from the snapshot and then overlaid the retained log records.
  A record from before the drop could still be retained, and replaced the snapshot's row. Only records after the snapshot count now.
- **Rows that only the text side of a hybrid search found had no `distance`.** The vector is now read with each result row.
- Three of about 1,000 seeds failed because two BM25 scores that are equal in exact arithmetic rounded differently in the engine and in
  the model, which swapped two fused ranks. The test accepts a difference only after it has shown such a swap in the text side alone.

## A convoy on the view lock

A tenant with 2,900 commits/s and 290 queries/s built up seconds of backlog while its four query threads used 1.2 cores. A query that
finds unapplied records takes `view_lock`. Unlocking hands the lock to the next waiter, which Tokio queues in the unlocking thread's
LIFO slot, and no other thread steals from that slot. So the waiter holds the lock until the running query ends.

A throwaway model of just this (4 threads, 4 ms queries and a 2 ms apply every 20 ms as sleeps, one run each) shows the effect, and that
`yield_now` after unlocking removes it:

| Queries/s | As it is, p50 / p99 | With the yield |
|---|---|---|
| 290 | 4.2 / 35 ms | 4.3 / 11 ms |
| 600 | 1,371 / 3,184 ms | 4.6 / 31 ms |

On real processes the result was inconclusive. A build with the yield in `apply_confirmed`, which background work also calls, was worse in
all three runs (one did not finish), but it contained other changes and the machine was overloaded two to three times. A yield in the
query path alone has not been compared on an idle machine, and is not in the code.

Idle 8-core machines then settled it. With one tenant at 2,900 commits/s, query p99 in ms without and
with the yield, alternated, was 21/12, 23/26 and 18/19 at 290 queries/s, and 37/59, 52/42 and 16/30 at
600. That is noise, so that yield was not kept. [A later one](cpu-time.md#the-view-lock) gains about 2 ms at p99.
