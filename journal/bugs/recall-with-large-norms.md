# `dot` missed vectors of large norm

**Found by** a model tester of large tenants, as a lead: recall@10 was 0.88. With 20 of 60,000 vectors scaled by 50, it was 0.40 on real processes.

**Cause.** Such a vector has the largest product with many queries, but is in the list of its direction. Neither that centroid nor the scanned lists reveal it, so no stopping rule can.

**Fix.** A run stores its largest norm in a new section, which earlier releases ignore. A `dot` search scans all lists unless that norm is known and within 1% of the typical one.
Always scanning all lists was simpler, but would cost unit vectors their index. A norm for each list was not tried.

**Test.** `recall_holds_for_outliers_of_large_norm_under_dot`.

| 60,000 rows of 64 dimensions, written by `4e462dd` | Before | After |
|---|---|---|
| 20 rows scaled by 10 | 0.717 | 0.999 |
| 20 random directions scaled by 50 | 0.400 | 0.995 |
| The same, with a filter that allows half | 0.694 | 0.996 |

**Cost.** With unequal norms, and on old runs until their merge, a `dot` search takes time in proportion to the run, and a cold one downloads all its codes: 496 bytes a row at 768 dimensions.
In one run of a model tester, the first cold search of 200,000 old vectors at 100 Mbit/s took 9.4 s instead of 2.8 s.

**Second fix.** That tester measured 0.75 with norms of 1.009 among unit vectors with a mean cosine of 0.992. The 1% now applies to the variance of the vectors, and the tester's script gives 1.0.
Test: `recall_holds_for_slightly_larger_norms_among_similar_vectors_under_dot`.
