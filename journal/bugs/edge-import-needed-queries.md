# Under a `queries_per_second` of 0, any other commit prevented the resumption of an import of edges

**Found by** a model tester who had not written the code.

**Cause.** A resumption must know that no committed edge has been deleted. An edge has no precondition, and an earlier entry concluded that only a query can read it. That was wrong: a commit's filter can follow edges.

**Fix.** `edge_probes.rs` sends commits that always abort. They create the targets as rows, and test each source with a `delete_where` of the unreachable targets and a `max_rows` of 0. The index of the failed operation is the answer.
One such commit for 4,000 edges took 0.2 s on a debug build.

My first version read the quota while the lookups of later batches were suspended inside that same read, and hung. An existing test showed it. The quota is now read first.

**Test.** `test_import_of_edges_is_resumed_beside_another_writer_without_queries` was an expected failure, and now also deletes three kinds of edge.

**What remains.** No filter shows that an edge has no further field. So after another import with the same state directory, where an overwritten edge matters too, the resumption is still refused.
