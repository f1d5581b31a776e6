# Python's `load` refused a `Series` of records with a missing cell

**Found** by a model tester of the client fixes. It is a regression of [iterating a `Series`](load-changed-values-of-tables.md): NaN, `NaT` and `pd.NA` failed the load, and `None` was stored as null.

**Cause.** Arrow had turned those values into nulls, which were then left out.

**Fix.** A missing cell of a record is left out again, and a missing value inside a cell is null.

**Test.** `test_missing_cells_of_a_series_are_left_out` failed before the fix.

**Cost.** One copy of each record of a `Series`.
