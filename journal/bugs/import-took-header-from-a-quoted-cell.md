# The import took a line inside a quoted cell as the header

**Found** by a model tester of the clients. A CSV file without ids had a Markdown table with a column `id` in one cell. With `--generate-ids`, the import stored none of its 101 records, overwrote the rows `1` to `8`, and exited with 0.

**Cause.** A row that names the id column won under any separator, here `|`. The check for an earlier header compared only rows that start on the same line.

**Fix.** If the chosen line lies inside a well-formed quoted cell under another separator, the import asks for `--header-line`.

**Test.** `test_table_in_a_quoted_cell_is_not_the_header` failed before the fix.

**Later.** That fix saw only cells that end within the first 256 KiB. A cell that is still open there now counts too: `test_header_is_not_taken_from_a_cell_that_ends_after_the_searched_prefix` fails on 0.4.0.
