# A late commit brought back the edges of a deleted row

**Found by** a model tester of the load fixes. A killed load's delayed commit arrived after a later ticket had deleted a row with its 100 edges. All of them existed again.

**Cause.** The mirror image of [an earlier bug](renewed-ticket-missed-edges-and-barriers.md). The fence recorded only the row of a deletion, and an edge was compared only with other edges.

**Fix.** A deletion also records that it removes the row's edges, and in which directions. That supersedes an earlier ticket's edge like any later write.
After a `delete_where`, which may not have matched the row, the commit is refused instead.

**Test.** `late_commit_restores_no_edge_that_a_later_load_has_deleted_with_its_row` failed before the fix.

**Cost.** A deleted row takes two of the fence's keys instead of one, and an edge of a refused commit four.
A load fails if such a `delete_where` overtakes each of 32 uploads: `load_of_edges_completes_while_deletions_by_filter_name_their_rows` is an expected failure.

**A regression.** A model tester of the fix ran two loads of edges at 20 Mbit/s beside an import of other ids. They saved one commit in 50 s instead of 50, since 11 refused commits now filled the table of unwritten keys.
Its limit is four times higher, and takes up to 36 MB: `refused_commits_of_two_loads_of_edges_keep_their_unwritten_keys`.
