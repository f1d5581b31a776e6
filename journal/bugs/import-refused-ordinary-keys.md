# Import refused ordinary ids

**Found** by a model tester who had not written the code. The new check of key columns refused `Na`, `nat`, the label `none`, a quoted `"1.0"`, and `1.100` beside `1.101`. A `""` of DuckDB made a file with vertical bars ambiguous, and the error for a separator at the end of every record named no flag.

**Cause.** The check used the markers of typed columns, which match in any letter case, and took `1.100` for an integer with a group separator in any file.

**Fix.** A word is a missing key only in a letter case that programs write. Optional quotes mark text, and a comma-separated file has no decimal commas. `--column-type column_N=skip` now also names a column that the header lacks.

**Tests.** `test_key_that_can_only_be_text_needs_no_column_type`, `test_empty_string_of_duckdb_needs_no_quoting` and `test_separator_at_the_end_of_every_record_needs_the_named_flag` failed before the fix.
