# Thresholds, lists of boosts and diversity

**Problem.** A fused score is a function of ranks, so LangChain gave an off-topic hybrid query a relevance of 1.00. Weighing by a citation count, or removing near
duplicates, meant downloading 100 to 200 rows and reranking them in the client.

| Decision | Options | Choice and reason |
|---|---|---|
| Where a threshold applies | To the fused result; to each side before the fusion | To each side. A fused score has no scale, and a row that one side rejects may be a good match of the other |
| `max_distance` in a hybrid search | Test the estimates that the fusion ranks by; rerank | Estimates that cannot reach the threshold are dropped, and the rest are reranked, so the threshold is exact |
| LangChain's hybrid relevance | The fused score over its maximum; a mixture with BM25; the vector's relevance | The vector's. It is the only one with a fixed scale, and one `score_threshold` then means the same with and without `hybrid` |
| Ending a boosted search | Rerank a fixed number of rows; walk until no row can enter | Walk, as for decays. A logarithm raises scores, so the old rule, that a boost never does, is gone. A later row needs a certain factor, and so a value in a range that the attribute index finds |
| The upper bound of a logarithm | The field's maximum, by a new phase; none; a few counts | None for a single boost, which needs no bound. In a list, up to six counts of rows above fixed values. They use the existing phases, so they also work on shards, and they count only visible rows |
| Relevance under `diversify` | Always the cosine with the query; always the scaled score | The cosine in a vector search by cosine, which gives LangChain's order. Otherwise the scaled score, or `lambda` = 1 would discard the text side |

Medians in ms of 12 to 15 requests from the Python SDK, on one node with 128 dimensions (`scripts/benchmark-search-features.py`). The machine was overloaded, so compare only within a column.

| Search | Text, 1,000 rows | Vector | Hybrid | Text, a million rows | Vector | Hybrid |
|---|---|---|---|---|---|---|
| Plain | 1.6 | 2.5 | 2.9 | 2.7 | 2.4 | 4.0 |
| Thresholds | 1.4 | 2.5 | 2.8 | 2.7 | 2.4 | 4.1 |
| `diversify` | 3.0 | 5.1 | 3.9 | 4.7 | 6.3 | 4.8 |
| `log1p` with a weight of 0.1 | 2.5 | 5.7 | 4.9 | 10 | 105 | 9.2 |
| That and a decay of five years | 3.3 | 8.6 | 5.6 | 22 | 108 | 15 |
| A decay of 7 days, as before | 3.1 | 7.4 | 7.7 | 13 | 140 | 111 |

**Not solved.** A boosted vector search on a million rows ranks all 10,000 competing rows exactly, as it does under a short half-life. Distances within a cluster differ less than the factors,
so the winners can be thousands of ranks down. Searching only the rows in the factor's range, as a text search does, would avoid that, but would change which rows compete. It was not built.
