# A hybrid search scans only as far as its first ten rows need

## Problem

A hybrid search [proved](list-bounds.md) the nearest 100 rows, although its first ten are the nearest five to ten, the best text hits, and the rows that both sides rank.
On a million rows, that proof leaves 20% of the rows where one for ten rows leaves 8%, and it takes several times the fine codes.

## Decision

The vector rank of a text hit matters only if the hit is among the nearest 100. `crates/lantern-query/src/vector_search/targets.rs` tests the codes of each hit against any 100 rows of the first lists,
and the scan goes on only to the farthest hit that passes. The fusion then gets the same ranks for all rows that can be among its first ten.

| Question | Options | Choice and reason |
|---|---|---|
| How are the codes of a hit found? | Read its vector; the map that queries fill in memory; read the ordinals of all near lists; a stored map | A stored [row map](../docs/storage-format.md#vector-row-section) of 4 bytes a row. A vector costs 6 µs or a GET. The other two must download every list that can hold a candidate, or else the result would depend on the cache. Only the map was built |
| What shows that 100 rows are nearer? | Fine codes; sign codes | Sign codes, which are resident. Their looser bound lets a hit pass in 20% of the queries of 64,000 rows, where about 15% have a real target |
| How sure is the lower threshold? | Three standard errors, as for candidates; four | Four. The rows at that threshold are now results. The hundredth candidate still has three |
| What about shards? | Send the hits to each shard, and repeat the scan if any is a target | Not built. A text that is related to the vector always has targets, and would scan twice. Shards scan for all candidates, as before |
| Small tenants? | | From 160 allowed rows for each candidate. With 13,000 rows, a hit passed in 97% of the queries, and the search took as long either way. On an empty cache it took 572 instead of 507 ms |

**The rerank has two steps.** It used to read all candidates whose ranges overlap a contender's, with their fields. It now reads the contenders first, and then only the vectors within four standard errors of their exact keys instead of six.
A cold search downloads both at once, and took 502 against 507 ms. In memory, that gained 2 to 3% of a query of 13,000 rows and 2% on *spectrum*. With shards, the rerank has one step.

## Measurements

[The screen's entry](angle-screen.md#measurements) has the CPU time of each change. In several thousand queries of seven tenants, the first ten ids and scores were those of the earlier build. One of those tenants had runs without a row map.
`recall_sweep` has too few rows for this path. With the limit lowered from 160 to 2, it passed with seven seeds.

These are means of 10 or 20 hybrid searches on an empty cache without a disk tier, in simulated time:

| Rows | ms, before | After | GETs, before | After | MB, before | After |
|---|---|---|---|---|---|---|
| 64,000 | 596 | **632** | 81 | 88 | 53 | 49 |
| 900,000 | 1,021 | 797 | 570 | 300 | 190 | 91 |

The lists of the text hits first took a round trip of their own, and 64,000 rows took 670 ms against 573. That round trip now also loads the lists that the nearest ten rows need. The last row was measured before that change.

One node with 200 tenants of at most 130,000 rows ran `customer` once with each build, on a machine whose load changed meanwhile. Its vector side took 1,158 µs a query before, and 1,082 after the screen, the targets and the rerank. The rest of a query took 993 and 1,123.

## Wrong guesses

- I expected gains on every tenant. But 100 unrelated text hits have `10,000 / rows` among the nearest 100, so below 20,000 allowed rows most queries have a target, and its rank is 50 on average. Nearly half of the model's queries are of such tenants.
- I first ran the text side before the vector side. That changed which error a search with two invalid sides returns, and the reference model noticed it.

## What stands in the way

- **A text that is related to the vector gains nothing**, since some hit is always among the last candidates. A lower bound on the tenth fused score would exclude many of those hits, but it needs a scan that deepens in steps.
- **The exact score of a target** in a small tenant takes 20 to 80 reads of vectors, which cost 6 µs each from the disk cache. A resident code of 8 bits would remove most of them. By arithmetic, filling it for each new run costs the model 0.19 cores and saves 0.15.
- **A cold scan still downloads the fine codes of its lists.** The directory of a run would allow the coarse blocks in one range. But fine codes would then take further round trips, and earlier releases two GETs for each list. That was not built or measured.
