# Import dropped the partition column of a rewritten export

**Found** by a model tester of the clients. After `to_parquet(directory, partition_cols=["year"])`, no row had `year`, with status 0.

**Cause.** Partitions were added to flat records, but not to an export's operations.

**Fix.** They are cells of the Parquet row before it becomes an operation, so `_overflow` and a partition by `label` work too. A directory's name has no type, so a number in a column that was not exported as integers needs `--column-type`, as does a JSON column. An explicit null in the partition column becomes a missing field.

**Test.** `test_partitioned_export_keeps_its_partition_column` and `test_partition_by_a_string_of_digits_needs_a_column_type` failed before the fix.

**Cost.** A Parquet export below a directory such as `date=2026-01-01/` gets that field if the parent directory is imported, like any other Parquet file.
