# Codes in tuples and nested lists became numbers

**Found by** the developers, as a remainder of an earlier fix.

**Symptom.** The CSV cells `(3.10, 3.11)` and `{'p': [555 1234]}` were stored as numbers, with status 0.

**Cause.** The check for [numeric codes](import-changed-values.md) did not split tuples, and looked for spaced digits only in a flat list.

**Fix.** It covers both, and the error names `--column-type`.

**Tests.** `test_nested_numeric_code_needs_a_column_type` failed before.

**Cost.** Such columns need the flag.
