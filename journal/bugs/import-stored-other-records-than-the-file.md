# Import lost a first record, stored a table as one row, and stored a footer

**Found by** a model tester, with the default outputs of PostgreSQL and pandas. All three exited with 0.

| Input | Cause | Rule now |
|---|---|---|
| CSV without a header, with `--generate-ids` | The first row of full width was the header, whatever it held | A header without a key column must have text in each column that is declared or whose first records have none, and there must be one |
| One JSON object that holds a table | It is also a valid file of one record | Refused if it has no id, and has no scalar or a list of lists or objects. `--format jsonl` accepts it |
| psql's `(2 rows)` in a file of one column | It is also a valid id | Skipped like a total. The dashes below the header of an aligned table were a row too, and are refused |

Refusing only a header that has a number would have kept the loss for a table of strings. So such a table now needs `--text`, a `--column-type` or `--header-line`.
My first version used the inferred types of all files, so a new shard with one text cell got an earlier shard refused. A regression script showed that; now one file with that header decides.
A file without a header still loses its first record if that has a word in each of its typed columns, since it then equals a file with a header.

**Files that were refused without need** got narrower rules in the same change:

| File | Rule now | What it can misread |
|---|---|---|
| TSV whose quoted cells all have tabs and line breaks | They show the quoting if at least half of their lines are no records | A plain file in which half of the lines between two unrelated quotes are invalid |
| Excel's text | CRLF, and quotes around exactly the cells with a comma | A plain file with those properties |
| `[build] failed [urgent]` | A malformed array is enclosed by one pair of brackets | Nothing: it stays text |
| NumPy's integers | One padded cell decides for its column | A DuckDB string with two adjacent spaces |
| DuckDB's struct with a list of strings | A member falls back to the parser of SQL arrays | Nothing new |
| DECIMAL | One scale with several widths is a number | The versions `9.10` and `10.04`. A column of one width, such as `3.10` and `3.11`, is still refused |

The report proposed to accept the TSV file whenever one line is no record. That would have brought back [merged records](import-merged-records-in-four-ways.md) after one short row.

**Tests** are in `tests/test_ambiguous_imports.py`, and fail on 0.4.1.
