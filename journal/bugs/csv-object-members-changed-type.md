# Members of objects in CSV cells changed their type

**Found** by a model tester of the clients. A DuckDB struct's `zip` was stored as "01234" in one row and 12345 in the next. `inf` and a 31-digit integer became strings, with status 0.

**Cause.** An unquoted member that is no exact number became a string, cell by cell.

**Fix.** Such a member counts as a code, like `3.10`, so its column needs `--column-type`.

**Test.** Three new cases of `test_nested_numeric_code_needs_a_column_type` failed before the fix.

**Cost.** A column in which every such member has a leading zero needs the flag too.
