# Exact first rows of a hybrid search, and one scan for a vector search

## Problem

A hybrid search reranked its 12 best fused rows by their estimates, or the nearest 20 candidates if over 48 were uncertain. Both counts were chosen on typical data, and [near-duplicates defeated them](bugs/hybrid-search-among-near-duplicates.md).

## Decision

| Option | Result |
|---|---|
| Rerank all candidates | Exact, but over 100 reads of rows for each query instead of 12. It is used only with `boost`, `limit_per`, `diversify` and `$elemMatch`, which can select a row of any rank |
| **Bound each fused score by the errors of the estimates. Rerank the rows that can be among the best ten, and all candidates whose ranges overlap theirs** | The first ten rows and their scores are exact. A cold query of the benchmark reads 60, 24 and 16 rows in tenants of 13,000, 100,000 and 500,000 rows, instead of 11 |
| Rerank those rows first, and the candidates around them only if their order is still uncertain | Built and not kept. It read 41, 16 and 14 rows, but its scores were not exact, and its extra round trip made a cold query of the smallest tenant take 269 ms instead of 188 |
| Exact ranks down to `limit` | The reranked rows would depend on `limit`, and so would the order of the others. Not built |

I expected about as many reads as before. But in a small tenant, a row that both sides rank often lies beyond the query's own topic, where many distances are within the error of one code.
With 20 other seeds for each of its 16 distributions, `recall_sweep` found no changed first row.

## A row that a later batch finds

A vector search ran in batches of 10, 30 and 120 rows, and [dropped a nearer row](bugs/vector-search-dropped-a-nearer-row.md) that a later batch found, so that a larger `limit` only appended rows. An approximate search cannot strictly have both properties
unless its smallest `limit` does all the work of its largest.

| Option | Result |
|---|---|
| Always scan for 100 rows | Strict up to 100, but a search for 10 rows scans 20% instead of 8% of a million rows of the benchmark. Not built |
| Return the row at the end | The result would not be ordered by distance |
| **Make a miss rare, and return every row that is found** | With [proven list bounds](list-bounds.md), a miss takes an error of four standard deviations. None occurred in 200 searches at each of four limits, in the test of that bug. A search now scans once, for its `limit` |
