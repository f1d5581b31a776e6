# Pages of a vector search repeated rows if all vectors shared a large component

**Found by** a model tester who had not written the code. Among 6,000 normal vectors whose first value is 10⁸, five pages under `dot` differed from `"exact": true` in 40 of 40 searches, and repeated a row in 32. Recall@10 was 0.55.
Under `cosine`, 8 of 240 searches of a fuzzer differed among distances of about 2·10⁻¹⁶. Release 0.4.0 has the `dot` bug too.

**Cause.** The bounds modelled the true distance, but rows rank by an `f64` sum. Its rounding error follows the norms of the vectors, and here exceeded the errors of the codes. A test of every bound against every exact key showed three omissions:

| Omitted error | Metrics | Bounds that failed |
|---|---|---|
| The `f64` sums of the exact key and of `key_base` | `dot`, `cosine` | Fine codes, sign codes and lists; under `cosine` also the screen |
| The `f64` rotation of the query, from a component of 10¹⁶. The codes allowed it through `UNDERFLOW_ERROR` | `euclidean` | Lists |
| The `f32` sums `<q, c>` and `<C, r>`. Their allowed error was relative to their results, which are 0 if the query is parallel to the mean and perpendicular to the residuals | `dot` | Fine codes and sign codes, even at a component of 1 |

**Fix.** `RunQuery::absolute_error` is one `f64::EPSILON` for each padded dimension, in the space of the run, plus `UNDERFLOW_ERROR`. Under `euclidean` it is only the latter. The codes, the screen and the plane bound of a list all allow it. The extent of a list already allowed 10⁻⁶.
Under `dot`, `compute_rounding_errors` adds 10⁻⁶ of the values of the centroid and of the residual. No stored byte changes.

**Tests.** `bounds_contain_the_exact_keys_of_vectors_with_a_large_shared_component` failed in 24 of its 72 cases, and `bounds_contain_the_exact_keys_of_residuals_that_are_perpendicular_to_the_query` in 10 of 16. Its four cases with duplicate vectors were added with the fix.
The tester's script passes at 3·10⁷, 10⁸ and 10⁹, and so do both seeds of the fuzzer.

**Cost.** On six tenants of 3,000 or 20,000 clustered or unclustered vectors of 384 dimensions, under all three metrics, 200 warm vector searches read exactly as many blocks as before. CPU time was not measured.
Rows whose keys differ by less than these errors are all reranked.

**Wrong guess.** I expected `euclidean` to be unaffected, since the error of its key is relative. That holds for the key, but not for the rotated query.
