# Which lists a vector search scans

Release 0.4.1 has replaced this design with [proven bounds](list-bounds.md).

## Problem

A model tester measured a recall@10 of 0.34 to 0.9 when the nearest rows were outliers of their lists: a few texts among images, or rows between
the query's cluster and other clusters under a filter. The stopping rules judged the unscanned lists by the scanned ones, which show no outlier of
another list. They had been patched four times.

## Options

A numpy prototype with exact distances ran 130 cases. These were 31 distributions, each without a filter, under a random 5% filter and under a half-space filter, and with
out-of-distribution queries, and six special cases. The real vectors were 100,000 passages embedded with all-MiniLM-L6-v2.

| Option | Result |
|---|---|
| The plan: the 2% of rows with the largest residuals go to a list that is always scanned, and each run has a calibrated probe count | 56 cases are below 0.95. A fixed count does not follow a filter: real vectors get 0.70 under the half-space. Outliers with an ordinary residual norm get 0.35 and 0.007 |
| Skip a list only if its boundary is beyond 0.55 of the radius | At least 0.96 everywhere, but it scans 98% of the real vectors |
| Estimate the margin for each query from 16 rows of the nearest list, and store nothing | 0.76 for small clusters under a filter, and 0.90 for sparse vectors. So few rows do not show heavy tails |
| A margin that the build calibrates, from the nearest list | 0.79 for outliers among 1,000 clusters, and 0.89 in a small region of few dimensions |
| The same from the mean margin of the rows found, after at least 8 lists | At least 0.957. It was built, and then failed as described below |
| **The same from the largest margin of the nearest 10 rows** | Chosen. `crates/lantern-index/src/vector/probe.rs` has the argument |

Scoring a selective filter's codes directly needs a map from ordinals to lists. It changes only the speed, and was not built.

## Wrong guesses

- Of 93 held-out cases, one had a recall of **0.02**. Copies of a few vectors left 69 empty lists with equal centroids, so the spacing was 0. It now has a minimum.
  Similar data then showed that a tight list can have a large margin although its centroid is itself a nearest point, so near centroids are always scanned.
  A second held-out set of 36 cases had at least 0.992.
- A model tester then measured 0.91 to 0.95 for short queries among bags of words, where 0.3.0 had 0.99. Their neighbours are spread over more lists than those of stored rows,
  and the mean margin hid that evidence. The largest margin gave 0.96 to 1.0 on the tester's eight hardest sets, but 0.942 on a harder one. The calibration had also subtracted the mean
  margin, which spent the evidence twice. Without that subtraction, the set passes its test of 0.96. Such data still has the least slack.
- I expected a ranking by boundary distance to beat one by centroid distance. For a recall of 0.98 on real vectors, it scanned 31% instead of 23%.

No partial scan can cover every distribution. One near row with an ordinary residual, in a distant list, is missed if the query has enough other near rows.

## Measurements

These come from real processes in debug builds with a temporary counter, on a busy machine, in one run each. **They precede the removal of the subtraction.** In the prototype, that removal
scanned 3 to 18% more of the benchmark's data, and 77% of the real vectors instead of 66%.

| 278 cases | Below 0.95 | Lowest |
|---|---|---|
| Old rules | 6 | 0.621 |
| Largest margin | 0 | 0.991 |
| Mean margin, on runs that 0.3.0 wrote | 0 | 0.991 |
| Mean margin, with 24% of the rows overwritten into later runs and the memtable | 0 | 0.953 |

On real vectors, passages as queries have a recall of 0.999 under both rules, and the scan grows from 56% to 71% of the codes. Titles as queries have 0.998 and 0.995, at 74% and 77%.
That is a cost, and far more than a recall of 0.98 needs.

The next table has the benchmark's distribution in 4 to 6 runs, with a fifth of the rows deleted. Cells are MB of coarse codes for each query, old and new.

| Rows | Vector | With a filter of 1/8 | Hybrid | With the filter | Mean GETs of 10 cold hybrid queries |
|---|---|---|---|---|---|
| 110,000 | 2.40, 1.24 | 2.83, 2.33 | 3.52, 1.61 | 9.67, 3.69 | 83, 47 |
| 370,000 | 2.87, 1.75 | 2.19, **2.53** | 3.75, 2.04 | 7.66, 3.43 | 84, 48 |

At 370,000 rows, the new build had six runs and the old one five. With six, the old one scanned 2.52 MB under the filter. A tenant of 13,000 rows in four runs is scanned whole by both.
In one run of 200,000 rows under a 5% filter, the mean margin scanned 11% of the codes, and the old rules 8%.

A compaction of 100,000 rows took 2,236, 2,449 and 2,136 CPU ms before, and alternately 2,669, 2,194 and 2,227 after. The calibration replaces the last update of the centroids.

## Released runs

The alignment is in a section that 0.3.0 ignores, so it needs no write version. Runs without it use 0.45. On the tenants above they scanned 1.3 to 4 times as many codes as the old rules, and
nearly all codes of real vectors. A full scan would have been 9 to 13 times the old one without a filter at 370,000 rows. A vector search starts their rewrite, so tenants without one cost nothing.

## Late finds

A row that a later batch found was withheld at every `limit`, so that a larger `limit` only appended rows. Above 100 it is now inserted. Pages scan all codes, and have no late finds.

## Test changes

`smaller_limit_returns_a_prefix_of_a_larger_one` checks vector searches up to a `limit` of 100 instead of 500, since the promise now ends there. Hybrid searches are still checked up to 500.
`limit_above_100_inserts_the_rows_that_an_earlier_batch_missed` checks the new outcome. No test was deleted.
