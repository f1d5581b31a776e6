# A DuckDB list of several spaced codes is split into integers

**Found** by a model tester of the clients' and the importer's fixes. DuckDB's CSV of `['555 1234', '555 9876']` was stored as `[555, 1234, 555, 9876]` with exit status 0, also inside a struct. So was one code after an escaped apostrophe in a struct. Release `4e462dd` has the bug too.

**Cause**, from reading the code. `observe_cell` requires the whole list to be digits and spaces, so a comma hides the codes. Its split at quotes loses parity at an escaped quote.

**Not fixed.** Untried proposal: check each comma-separated element.

**Test.** `test_duckdb_list_of_spaced_codes_is_not_split_into_integers`, an expected failure. It covers the plain list, not the structs.
