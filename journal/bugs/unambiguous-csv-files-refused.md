# Two kinds of unambiguous CSV file were refused

**Found** by a model tester of the clients' and the importer's fixes. With `--generate-ids`, a one-cell title with a line break above an empty row and the header required `--header-line`. A column whose first cell is `(40.7120, -74.0060)` required `--column-type`. Release `4e462dd` imported both correctly, so these were regressions.

**Cause.** `is_adjacent` was true after any row with a line break. `observe_cell` recorded `lossy_cell` before it reached the minus sign.

**Fix.** The tokenizer records the last line of each row, and `observe_cell` inspects the whole cell first.

**Test.** Both cases of `test_unambiguous_csv_file_needs_no_format_flag` failed before the fix.

**Cost.** A cell of unsigned numbers is split twice.
