# The scan ended before the nearest group

A model tester of queries measured a recall@10 of 0.80 on Euclidean vectors in loose groups of 40, for queries between the groups.

**Cause.** The scan stopped when its later half supplied few of the nearest 40 rows. Those are one group, which is in the earlier half by chance.
The [rule for near-duplicates](../query-work.md#near-duplicates) recognized a group only by equal estimates.

**Fix.** A second condition observes lists, which are independent however the rows are grouped. Each scanned list gives the difference between the keys
of its nearest row and its centroid. A normal distribution fitted to those predicts how many unscanned lists hold a result, and the scan doubles until
that is below a share of the lists that have supplied one. It replaces the repeated scan for near-duplicates, and changes nothing that is stored.

**Test.** `recall_holds_for_queries_between_loose_groups`.

## The share

Recall@10 of 200 queries between the groups, on the four hardest of ten normal distributions:

| Dimensions, rows in a group | No second condition | 0.05 | 0.02 | 0.005 |
|---|---|---|---|---|
| 32, 40 | 0.763 | 0.952 | 0.978 | 0.997 |
| 64, 30, `dot` | 0.820 | 0.975 | 0.993 | 0.999 |
| 32, 200 near-duplicates | 0.862 | 0.937 | 0.952 | 0.982 |
| 16, 40 | 0.888 | 0.943 | 0.957 | 0.975 |

The first guess, 0.02, left no margin. The share is 0.002.

## Other distributions, and the cost

These were generated after the share was chosen. Each has 100,000 rows in one run that a released build wrote, and 300 queries. The filter allows the
quarter of the rows with the highest first value. Times are the highest of three medians through HTTP, from alternating debug builds on one core of a busy machine.

| Distribution | Writer | Recall before, after | With the filter | ms before, after |
|---|---|---|---|---|
| Uniform, 12 dimensions, groups of 100 | `4e462dd` | 0.946, 0.978 | 0.991, 0.977 | 1.0, 1.9 |
| 20 of 192 dimensions, groups of 25, `cosine` | `f51facf` | 0.941, 0.998 | 0.951, 0.999 | 0.9, 1.3 |
| Zipf group sizes, 48 dimensions, `cosine` | `4e462dd` | 0.939, 0.998 | 0.936, 0.998 | 2.7, 3.0 |
| Student's t, 24 dimensions, groups of 30 | `c840d98` | 0.894, 0.995 | 0.914, 0.998 | 1.0, 1.4 |
| Student's t, 24 dimensions, groups of 20, `dot` | `4e462dd` | 0.945, 0.989 | 0.930, 0.998 | 1.2, 1.0 |
| Zipf sizes, log-normal norms, 128 dimensions, `dot` | `f51facf` | 0.584, 0.999 | 0.812, 1.0 | 1.6, 2.3 |
| 100 topics, 384 dimensions, `cosine` | `f51facf` | 1.0, 1.0 | 0.999, 1.0 | 0.8, 1.0 |

Each scanned list now also costs one fine code. Real embeddings and cold searches were not measured.
