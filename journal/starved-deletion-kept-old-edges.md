# A starved deletion by filter kept the old edges of a rewritten row

**Found by** a model tester of the load fixes. A `delete_where` was refused four times, and a later load rewrote one of its rows. It was then acknowledged, but that row's 100 old edges stayed.

**Cause.** The fence excluded the rewritten id from the filter, and with it the deletion of its edges.

**Fix.** The commit is refused if such a row has an edge that no later load has written. Its renewed ticket then follows that load, and the filter judges the new row.
Deleting those edges anyway was rejected: the replaced row is gone, and may not have matched.

**Test.** `deletion_by_filter_omits_a_replaced_row_only_if_that_has_no_earlier_edge` failed before the fix.

**Cost.** Other commits wait while the edges of the rewritten rows are read. If that load rewrites such a row during each of 32 uploads, the deletion fails:
`deletion_by_filter_completes_while_a_later_load_rewrites_its_row_with_edges` is an expected failure.
