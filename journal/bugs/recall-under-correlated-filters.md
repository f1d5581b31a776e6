# A filter that excluded the nearest rows lowered recall

**Found by** a model tester of large tenants, as a lead: 0.93 to 0.95 for near-duplicate or sparse vectors under filters. On real processes, only filters that depend on the vectors reproduced it.

**Causes.** A list was skipped if its boundary was beyond half the distance of the last result. That assumes rows on the query's side of the boundary, which the filter had excluded.
And the [rule on lists](recall-between-groups.md) decided from the few scanned lists that had an allowed row, or ended the scan if there was only one.

**Fix.** In a run with an excluded row, a boundary must be beyond the whole distance. After a list without an allowed row, the scan goes on until 16 have one. Nothing stored changes.

| Recall@10 of 100 queries on 60,000 rows | Before | 16 lists | Also the boundary |
|---|---|---|---|
| 8 dimensions, groups of 50, a half-space with 30% | 0.930 | 0.970 | 1.0 |
| 3 of 1,024 dimensions, Euclidean, a half-space with 5% | 0.956 | 0.956 | 1.0 |
| 384 dimensions, groups of 60, about a quarter of the groups | 0.975 | 0.975 | 0.975 |

**Wrong guesses.** Never stopping after an empty list changed none of these. Rejecting coarse codes at 3 deviations instead of 2 only raised the last row to 0.985, and was dropped.

**Test.** `recall_holds_among_near_duplicates_under_a_filter_that_empties_lists`.

**Cost.** Searches with a filter, and those of runs with deleted or overwritten rows, scan more lists. At this size the median time through HTTP changed by less than the noise of a busy machine
(1.2 to 1.3 ms for the first row, in debug builds). Larger tenants and cold searches were not measured.
