# One undated row made `diversify` ignore relevance

**Found by** a model tester who had not written the code. With a `lambda` of 0.99, a `euclidean` search returned the order of a `lambda` of 0.

**Cause.** Relevance was scaled by the range of the scores, and that row scored about −10²⁹⁰. A dated row at 100 half-lives had the same effect, so leaving out undated rows would not have sufficed.

**Fix.** In a vector search with a decay and another metric than `cosine`, the relevance follows the rank.

**Test.** `test_one_old_or_undated_row_leaves_diversify_its_relevance`.
