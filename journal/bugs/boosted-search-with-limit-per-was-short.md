# A boosted search with `limit_per` returned too few rows

**Found by** a model tester of the core. Two values filled the best 10,000 rows of a vector or hybrid search. With a boost, it returned 4 rows although 520 qualified.

**Cause.** Such a boost ranks at most 10,000 rows. `limit_per` asked for 10,240, and took the shorter reply for the end of the ranking.

**Fix.** It goes on with the rows that are neither read nor capped. That is a new ranking, in which fused ranks start again, so each of its scores is capped just below the previous row's.
Failing with `limit_exceeded` was rejected, since the manual promises a full result.

**Test.** `boosted_search_is_full_although_capped_values_fill_the_best_10_000_rows` failed before the fix.

**Cost.** A search that used to end short now ranks up to 10,000 more rows in each further step.

**An open regression.** The index excludes only capped scalars. A model tester of this fix capped a field with 8 distinct arrays: on 400,000 rows, the search timed out instead of taking 0.5 s.
Without a boost, `4e462dd` does so too on a million rows. A silently short result is worse, so the fix stays. Excluding a set without its supersets was not tried, for lack of time.
Expected failure: `limit_per_excludes_capped_arrays_without_reading_their_rows`.
