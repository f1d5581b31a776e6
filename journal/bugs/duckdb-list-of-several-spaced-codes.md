# A DuckDB list of several spaced codes was split into integers

**Found** by a model tester of the clients' and the importer's fixes. DuckDB's CSV of `['555 1234', '555 9876']` was stored as `[555, 1234, 555, 9876]` with exit status 0, also inside a struct. So was one code after an escaped apostrophe in a struct. Release `4e462dd` has the bug too.

**Cause.** The parser of Python literals accepted a comma or a space after each element, although no program mixes them in one list. The check for a single spaced code split the cell at every quote, escaped or not.

**Fix.** A list has one kind of separator. The cell is then no Python literal, so it is stored as DuckDB's list of strings, and refused inside a struct. The check for a single code skips strings with the parser's own function. The first proposal, to check each element for codes, would have added a detection and refused the plain list.

**Tests.** `test_duckdb_list_of_spaced_codes_is_not_split_into_integers` and two new cases of `test_nested_numeric_code_needs_a_column_type` failed before the fix. The former also accepted a refusal while it was an expected failure, and now requires the strings.

**Cost.** Such a record gets another id from `--generate-ids`, since its content differs.
