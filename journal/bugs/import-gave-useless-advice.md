# The import refused valid input with advice that did not help

**Found** by a model tester of the clients. The header `"Name";"Preis, netto"` got "enclose the column names in quotes". After an import without `--vector` had stored a null, each one with the flag said "still being indexed", for good.

**Cause.** The choice of the separator ignored quotes. A stored null keeps a declaration pending, and the error did not say so.

**Fix.** A header whose names are all quoted selects its separator. The second error names an invalid row, and says to correct or unset those. Importing into a pending field was rejected for now, since
its vectors would need another encoding than the one that a resumption compares.

**Tests.** `test_quoted_column_names_select_the_separator` and `test_import_names_the_stored_row_that_blocks_its_vector_field` failed before the fix.

**Cost.** None.
