# One short row made a TSV file lose all rows between two unrelated quotes

**Found** by a model tester who had not written the code. Of 1,000 rows, 890 ended up in one cell, with exit status 0. The same tester found that a cell such as `"Мы"` lost its quotes, and that one `\'` of ClickHouse made a file keep all its escape sequences.
The round trips then showed that the default output of `sqlite3`, with vertical bars, lost its quotes too.

**Cause.** The import chose the quoting that left fewer invalid rows, so swallowing a short row counted as evidence. Ties were broken by whether quoted cells had ASCII letters. An unknown escape made all backslashes text.

**Fix.** A quoting is chosen only if the file [rules out the others](../import-refuses-a-second-reading.md). That applies to vertical bars too. `\'` and `\0` are escapes.

**Tests.** `test_short_row_between_unrelated_quotes_merges_no_records`, `test_conflicting_evidence_of_a_quoting_is_refused`, `test_escapes_of_clickhouse_are_decoded` and `test_table_is_stored_exactly_or_refused` fail on 0.4.0.

**Cost.** A TSV file in which no quoted cell needs its quotes now needs `--quoting double`. DuckDB writes such a file for the text `F#`. A file with vertical bars takes one or two more passes.
