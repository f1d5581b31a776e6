# An export that was partitioned by strings was imported with other values

**Found** by a model tester of the clients. `"true"` became a boolean and `"4 Mar 2026"` an ISO date, and `""` and an `"N/A"` beside dates were lost, with exit status 0.

**Cause.** A directory's name has no type. The check refused only one that was inferred as a number, and skipped missing values.

**Fix.** A partition of a string column must parse to its own text, or else needs `--column-type`. The metadata lists the boolean columns, which need no flag. An empty name is the empty string.

**Test.** `test_partition_by_strings_that_resemble_another_type_needs_a_column_type` failed before the fix.

**Cost.** An earlier release's export needs the flag for a partition by a boolean.
