# One rounding error rejected all nearest rows

On 24,000 vectors of two dimensions under `cosine`, the mean recall@10 was 0.987 or more, but about one search in 300 missed most or all of its rows. They were no ties:
one search returned rows at 0.0066 to 0.0080 radians, while the nearest ten were within 0.0008. With the same data, the worst search of 0.3.0 found seven rows, so this was never released.

## Cause

The missed rows formed one band of angles around the query, which suggested a shared sign code. The [cascade](../vector-cascade.md) rounds the query once for a run instead of once for each list,
and its bound allowed three deviations of that rounding error. Near a centroid, that error is larger than the distances of all near rows. Three deviations are exceeded once in 740 times,
which is harmless if each row has its own error. But on a curve all residuals of a list are nearly parallel, so its rows have a few distinct sign codes, and each code has one error.

My first guess was the margin of the lists. It cannot be the cause, since the band was in the nearest list, which every search scans.

## Fix

The bound now allows six deviations of the rounding error, which are exceeded once in a billion times. It takes the larger of that and of the usual bound on all errors together, in which the
rounding no longer counts one and a half times. So nothing is added where the code's own error dominates, as it does for embeddings.

The worst case of the rounding would prove the bound. It is seven deviations in 64 dimensions, but 24 in 768, where it would dominate for ordinary clusters.

`recall::every_search_finds_its_nearest_rows_on_a_circle` requires nine of ten rows from each of 2,000 searches. It failed before the fix. Rows with equal codes also share the code's own error,
so a single search can still miss several rows at its threshold; `"exact": true` cannot.
