# Centroids of erased vectors outlived `compact`

**Found by** a model tester who had not written the code. Two tenants were compacted at once on a node with 256 MiB, while one received new vectors. Afterwards a live run had the centroids of its 9,000 erased vectors.

**Cause.** A build inherits no centroids from a reserved run. But a merge that had waited for memory tested that after the compaction had ended its reservation, on a snapshot that still had the replaced run.

**Fix.** A run that has ever been reserved is no source of centroids. Only a failed merge leaves such a run in the tenant. This covers every build, also an overlapped checkpoint and an indexing merge.

**Test.** `merge_inherits_no_quantizer_of_a_run_that_a_later_snapshot_has_replaced`.

**Cost.** After a failed merge, new runs may train centroids that they could have inherited.
