# A hybrid search ranked a text hit too low among tied vectors

**Found by** a model tester who had not written the code. Of 6,000 sparse vectors, about 5,900 are orthogonal to a query and tie. If the only text hit was one of them, its vector rank was worse than with `"exact": true` in 96 of 600 searches.

**Cause.** A candidate was reranked only if its estimate was within four standard errors of a contender's key. One in 30,000 of the tied rows has an estimate that is too near by more, and then counted as nearer than the contender. With 5,900 ties, that is 18% of the searches.

**Fix.** `find_decisive_candidates` widens the ranges by one standard error at a time, up to eight, while that adds at most a sixteenth to the candidates that are reranked anyway. Among many ties it adds only the outliers. Among evenly spread keys the first step adds a quarter, and is not taken.

| Other option, not built | Why not |
|---|---|
| Eight standard errors always | By arithmetic, twice the reads on ordinary embeddings |
| More standard errors for more candidates | Unclustered embeddings rerank [164 vectors](../angle-screen.md#what-stands-in-the-way), and would pay for it. Ties are 35 times likelier to err than as many evenly spread keys |
| Rerank all estimates before a contender if many overlap it | It adds up to `candidates` reads, so it is affordable only from far more ties |

**Test.** `hybrid_search_does_not_rank_a_text_hit_behind_later_rows_that_tie_with_it` failed in 15 of its 100 searches. The tester's script now finds no worse rank in 600.
In 6 the rank is better by one, against 5 before. That rate fits the documented rejections by coarse codes, but I did not trace them.

**Cost.** On six tenants of 3,000 or 20,000 clustered or unclustered vectors of 384 dimensions, 200 warm hybrid searches read 0.002 to 0.07% more blocks. From 16 reranked candidates on, a search makes a further pass over its candidates. CPU time was not measured.

**What remains.** Ranges stay at four standard errors below 16 ties, and if the fifth standard error holds more than a sixteenth as many rows as the first four. Each tied row then still errs once in 30,000 searches, in each direction.
