# The resumption of an import of edges took quadratic time

**Found** by a model tester of the client fixes. It is a regression of [the check for deleted records](resumed-import-omitted-deleted-rows.md). An import of a million ratings took 4 s, and its resumption over 120 s.

**Cause.** For each batch, the check read all edges from its sources to its targets, which in an unsorted file is most of the graph.

**Fix.** It collects the hashes of the committed edges, and then reads the edges of each source once.

**Test.** `test_resumption_reads_each_edge_once`; the tester's script failed before the fix.

**Cost.** Two hashes in memory for each committed edge, and each distinct source. A resumption needs queries, so it fails under a `queries_per_second` of 0, as does `--generate-ids` with a CSV file.
