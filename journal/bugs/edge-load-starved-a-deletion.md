# A later load of edges made a deletion fail

**Found** by a model tester of the load fixes. LangChain's `delete` of 100,000 documents ran at 10 Mbit/s beside a load of edges, 1% of which ended at those documents. It failed at its 32nd refusal.

**Cause.** A regression of [the check of edge ends](renewed-ticket-missed-edges-and-barriers.md). A starved commit omits what later loads have replaced, but no operation deletes "all edges of a row but these". So one later edge refused each attempt.

**Fix.** The end of an edge is a superseded key like any other. If a starved commit has one, the sequencer closes the append gate, reads the edges of those rows, and asks the fence which of them later loads have written.
The record writes these again after the deletion. The result is that of a deletion that preceded the loads, also for a late copy. The fence does not record these upserts as the deletion's writes. No format changes.

| Rejected design | Why |
|---|---|
| Keep all edges of such a row | An acknowledged deletion would leave old edges |
| Delete the old edges one by one | Whether `delete_where` matches the row is known only during its evaluation. Writing an edge again is right in both cases |
| Make the later load wait for one retry | It would wait for a timeout whenever the deletion's process has died |

**Tests.** `deletion_completes_while_a_later_load_writes_edges_of_its_row` failed before. `starved_deletion_has_the_result_of_preceding_the_later_load_of_edges` compares rows and edges with a tenant that got the commits in that order.
It replaces the three edge cases of `overlap_with_a_deletion_is_refused`, two of which required this bug. So did the test that is now `test_deletion_completes_while_other_loads_keep_adding_edges_of_its_row`.

**Cost.** Other commits wait while those edges are read; the first page of each row is downloaded before. The change feed shows the kept edges twice.

**Still open.** The deletion is refused if those rows have over 16 MiB of edges, which bounds that wait, or if the later load overflows the fence's key tables during one upload.
Expected failure: `deletion_of_a_row_with_20_mb_of_edges_completes_beside_a_later_load`.
