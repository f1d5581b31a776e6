# Searches and pages missed all rows of clusters that are far apart along an axis

**Found by** a model tester who had not written the code, while checking the [list bounds](../list-bounds.md). With half of 9,000 rows shifted by 100,000 in dimension 107 of 128, recall@10 was 0.00, also with `offset`. Release 0.4.0 has the same bug.

**Cause.** The bound of a sign code allowed [six standard deviations](shared-rounding-error.md) of the query's rounding error, as if that were independent of the row's signs. In a tight cluster far from the origin,
a residual is mostly the rounding error of the centroid. The rotation maps some axes to few distinct values, and then the two errors are correlated. The tester's model gave 9.7 deviations.

**Fix.** Where the query's rounding has over a fifth of the variance, the bound allows its worst case, which assumes nothing. Using it everywhere would more than double the allowance for ordinary embeddings.

**Test.** `recall::searches_and_pages_are_exact_in_clusters_that_are_far_apart_along_an_axis`.

**Cost.** For a query within about a fifth of its norm from a centroid, sign codes reject few rows of that list, so its fine codes are read. That was not timed.

**A gap in that fix.** A second model tester found a recall@10 of 0.47 for queries 7% short of the distant cluster, where the variances have just passed that ratio and the correlation remains.
The correlated term is the product of two rounding errors, so it has a bound for each list that depends on neither the row nor the distance: the dimension count times the two half steps. Every bound now allows it.
For ordinary embeddings, whose residuals are about as long as their centroids, that is by arithmetic about half a deviation of the query's rounding. The test now also has 30 queries on the way to the cluster, and failed without this.
