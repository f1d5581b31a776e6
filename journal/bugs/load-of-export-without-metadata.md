# `load` stored an export's objects as text once its metadata was lost

**Found** by a model tester of the clients. That followed `DataFrame.merge`, DuckDB, or a file that pandas had rewritten and pyarrow read.

**Cause.** Without the metadata, `load` had no check. It did not look for it among the attributes that pandas writes.

**Fix.** It reads those attributes, and refuses a table with `_overflow` but no metadata, as the import does.

**Test.** `test_export_without_its_metadata_is_refused` and `test_export_that_pandas_has_rewritten_keeps_its_objects_in_arrow` failed before the fix.

**Cost.** Such a table is refused until `_overflow` is dropped, even if it has no JSON column.
