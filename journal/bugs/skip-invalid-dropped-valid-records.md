# `--skip-invalid` dropped thousands of valid records, and reported one

**Found** by a model tester of the clients. One CSV cell began with a quote that was never closed: 3,990 lines were dropped, and the report named only the first. A JSON line above 32 MiB ended
the import despite the flag, and the 2,000 records before it were not stored.

**Cause.** All lines up to the next quote are one row, whose error named its first line. The JSON reader failed by itself, without passing on its pending records.

**Fix.** The error of such a row names its last line too. Resuming at the next line was rejected: the lines of a real multi-line cell would become records. A long JSON line is an ordinary invalid record.

**Tests.** `test_skipped_row_with_an_unclosed_quote_names_its_last_line` and `test_line_above_the_request_limit_is_one_invalid_record` failed before the fix.

**Cost.** None.
