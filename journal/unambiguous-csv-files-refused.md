# Two kinds of unambiguous CSV file are refused

**Found** by a model tester of the clients' and the importer's fixes. With `--generate-ids`, a one-cell title with a line break above an empty row and the header requires `--header-line`. A column whose first cell is `(40.7120, -74.0060)` requires `--column-type`. Release `4e462dd` imported both correctly, so these are regressions.

**Cause**, from reading the code. `is_adjacent` is true after any row with a line break. `observe_cell` records `lossy_cell` before it reaches the minus sign.

**Not fixed.** Untried proposal: count the line breaks of the previous row, and inspect the whole cell before recording it.

**Test.** `test_unambiguous_csv_file_needs_no_format_flag`, an expected failure. It has one case for each file.
