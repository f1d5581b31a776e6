# `dot` lost the same rows in every search under extreme norms

**Found by** a model tester who had not written the code. With norms of exp(8 × a normal value), three of eight tenants had a recall@10 of 0.915 to 0.948.

**Cause.** A sign code estimates the product with the query less the centroid. For a huge centroid that hardly depends on the query, so a row whose error exceeded the two standard errors of the bound was rejected by all queries.

**Fix.** The bound allows four standard errors, and three for the candidates of a hybrid search. All eight tenants have a recall of 1.0.

**Test.** `recall_sweep::searches_match_exact_ones_at_extreme_norms`.

**Cost.** More fine codes are read; see [the decision](../list-bounds.md).
