# A partitioned export lost the explicit nulls of its partition key

**Found** by a model tester of the clients. After pyarrow had partitioned an export by `year`, the filter `{"year": null}` matched 50 rows of the source, and none of the imported copy.

**Cause.** A null in `_overflow` applies only if its column has not been dropped. The import discarded the name of a partition of nulls, so that column looked dropped.

**Fix.** The key of such a partition counts as a column, unless `--column-type` skips it. A model tester of the first fix found that exception: `test_skipped_partition_key_is_not_stored_as_null`.

**Test.** The case `year` of `test_partitioned_export_keeps_its_partition_column` failed before the fix, and the tester's script passes.

**Cost.** None.
