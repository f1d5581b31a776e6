# Python's `load` changed values of a `Series`, of Arrow columns and of renamed columns

**Found** by a model tester of the clients. The dicts of a `Series` gained null members, and a `datetime` lost its time. The period `2024-01` became 648, and a time lost its nanoseconds.
After a column of an export was renamed in pandas, its objects were stored as JSON text, and its large integers were rounded.

**Cause.** A `Series` has an Arrow stream, which gives all records one type. Arrow converts the other two types without an error. The columns of an export were known only by name.

**Fix.** A `Series` of objects is iterated. A column of periods is refused, as in the import, and so is a column of times with nanoseconds. If an exported column is missing, a new column
is refused at a cell that is JSON text or a float above 2⁵³.

**Tests.** Those of `test_table_values.py` and `test_load_refuses_a_renamed_column_that_has_lost_its_type` failed before the fix.

**Limit.** Times inside a list or a struct are not checked.
