# Graph traversal through hubs

## The problem

A search filtered by `$reachable` through an entity with 100,000 edges took hundreds of milliseconds while edges were being rewritten.
Each edge was decoded into three strings, tested against six patterns in each pending batch of deletions, looked up by id in every part,
and kept in a sorted map. At 160 bytes a visit, a permission filter that reached 1.5 million rows failed with `limit_exceeded`.

## Method

The `graph` example: 1.5 million chunks in 8 runs and a growing memtable, and a hub with 100,000 incoming edges. Before each query 100
chunks are rewritten: half whole, a quarter only in their row, a quarter only in their edges. Vectors have 2 dimensions and texts 12
words, so a search is cheaper than in `customer`. Counts and traversals are checked exactly, and a search's rows against its filter.
Figures are median CPU milliseconds of the query alone, from incremental release builds on a 32-core VM at a load of 50 to 115.
A range is three seeds; two of them ran side by side for "before" and B. A is one run.

## Roofline

With the neighbor's location at hand, an edge needs 12 sequential bytes, two bit tests and a bit set: an estimated 3 ns, or 0.3 ms for the
hub. Walking front-coded entries would take about 15 ns an edge, and a key lookup 150 ns or more. So only a design without a lookup for
each edge can stay under 10 ms.

## Options

| Option | Verdict |
|---|---|
| Store the ordinal of a same-run neighbor with the edge | Not built. A patch, or edges from a later commit, put the row in another run, and each such edge needs the lookup again. Runs of 0.1 would gain nothing, and every merge would resolve every edge |
| Merge-join the sorted neighbors with the key tables | Not built: an estimated 10 to 15 ms, since 15 keys lie between two neighbors |
| Cache the bitmap of a neighborhood | Not built. Every commit would have to maintain or invalidate it |
| Cache (edge number, part, ordinal) for each entry, and validate it against the snapshot's dead marks | Chosen. It needs no format change and no invalidation, and works across runs. The first query after a takeover, an eviction or a large merge pays for the lookups |

The hints are in the block cache's memory tier, because a table owned by the part would have had no bound.

## Results

| Change | Count | Hybrid search | Two hops, limit 50 | The same, 0.1% pass a filter | Permissions: 75,000 documents to all chunks |
|---|---|---|---|---|---|
| Before | 425-552 | 421-467 | 2.0-2.2 | 369-386 | fails |
| A, first query only: bitmaps and ordinal ranges, no hints yet | 108 | | | | 1,979 |
| A (`d905158`): with hints | 6.9 | 15.0 | 6.0 | 15.7 | 227 |
| B (`f255115`) | 5.1-7.6 | 12.4-14.5 | 3.6-3.7 | 10.0-13.8 | 117-135 |
| C: from 64 ids on, look in the edge's own part first | 6.1-6.5 | 12.1-12.8 | 2.8-3.0 | 8.4-10.5 | 97-142 |

B has five changes, which were not built separately. They affect different cases:

- The first round of a limited step shares the limit among the parts: two hops, 6.0 to 3.6.
- Sorted probes reuse the previous block and cursor position, and the Bloom test has no early exit: permissions, 227 to about 130.
- A cursor replaces the binary searches in the dead edges: the scan's share of the profile fell from 27% to 21%, which the count's noise hides.
- A background job resolves pending deletions. With 2,000 writes before each query, two hops took 12.4 to 15.0 before and 3.0 to 3.6 in B.
  Its CPU time is not in the figures; the checkpoint did that work before.

With 2,000 writes before each query, C takes 6.5 to 9.5 for the count and 15.5 to 19.6 for the search: new edges have no hints yet.
Its first count takes 69 to 86, and its first permission filter 900 to 1,540.

The `operations` example on 100,000 rows, once each, before and B: through all rows of the hub 256 and 88 ms. Cold, in simulated time:
a search with a graph step 576 and 528 ms, `$reachable` in 3 hops 419 and 419, a traversal of 3 hops 473 and 593 (46 and 45 GETs),
through the hub 2,125 and 2,346.

## What went wrong, and what remains

- The first version made a limited step three times slower, because it located the limit in each part where the old code merged ids first.
  It is still 0.8 ms slower with few writes between queries.
- The benchmark at first stopped writing when a slow build ran out of time, so that build met fewer parts. "Before" was measured again.
- The scan takes about 25 ns an edge on this machine, eight times the roofline. A dense bitmap of dead edges should lower that.
  Going by the profile, most of the count's other half resolves the last deletions in every part.
- A large frontier still costs a key search for each node in each part. Hints from a row to its own lists would remove that.
- An edge whose neighbor is no row is looked up again by every query.
