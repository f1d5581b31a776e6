# Rounded integers in a partition key were imported

**Found** by a model tester of the clients. pandas partitioned an export by a column of 64-bit ids with one missing cell. The import exited with 0, changed 99 of 100 rows, and merged two ids.

**Cause.** Values from the names of directories passed none of the checks for an export's integers.

**Fix.** They pass the same two as a column: a float becomes the exported integer or is refused from 2⁵³ on, and integers are [counted](partly-rounded-export.md) over all files.

**Tests.** `test_rounded_partition_key_is_an_error` and two cases of `test_exact_integers_are_imported_from_partitions` failed before the fix, and the tester's script passes.

**Cost.** A subset of the partitions whose large keys all equal floats needs `--column-type`.
