# Edges that were deleted during a merge survived the next `compact`

**Found by** a model tester who had not written the code. It deleted 14,000 of 18,000 edges while their run was merged. `compact` with `purge` then rewrote nothing, and their fields were still stored 961 s later.

**Cause.** The merge's output got the marks of those edges, but its count of dead edges stayed 0. `compact` took a run for clean if the size estimate of the merge policy found no dead bytes.

**Fix.** The output counts the marks that it gets. `compact` and the cleaning of a copy share one test of exact counts, `PartStatistics::has_removed_data`.

**Test.** `output_of_a_merge_counts_the_edges_that_were_deleted_and_resolved_meanwhile`.

**Cost.** None was found.
