# A starved deletion by filter kept the old edges of a rewritten row

**Found by** a model tester of the load fixes. A `delete_where` was refused four times, and a later load rewrote one of its rows. It was then acknowledged, but that row's 100 old edges stayed.

**Cause.** The fence excluded the rewritten id from the filter, and with it the deletion of its edges.

**Fix.** The filter judges the new row, and if that matches, the record deletes its earlier edges. A `delete_where` among other operations is refused instead, since the added deletions would follow those.
Deleting the edges of every named row was rejected, since the filter may not match it.

**Failed attempt.** The first fix always refused the commit. That starved the deletion in `test_deletion_completes_although_other_loads_overtake_it`.

**Tests.** `deletion_by_filter_removes_the_earlier_edges_of_a_replaced_row_that_matches`, and `deletion_by_filter_among_other_operations_is_refused_for_a_replaced_row_with_edges`.
The test above required the old edge to stay, and now requires its deletion.

**Cost.** Other commits wait while the edges of the rewritten rows are read, and the filter is evaluated on those rows.

**An open regression.** A model tester of this fix named a row that matched only after the later load. It stays and loses its earlier edges, whereas the two serial orders keep both or neither.
The old bug needed no such change, and refusing starves ordinary deletions, so the fix stays. Applying it only after that load's barrier is left to try.
Expected failure: `starved_deletion_keeps_or_removes_a_newly_matching_row_together_with_its_edges`.
Another tester's checker found that old edges can also stay if the later load deletes the row with `edges` set to `out` or `none`. One of five such histories matched neither serial order; it was not traced.
