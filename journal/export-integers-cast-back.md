# An export's integers were imported rounded after `convert_dtypes()`

**Found** by a model tester of the clients. pandas read an integer column with a missing cell as floats, and cast them back. 1767225600123456789 was stored as …768, with exit status 0.

**Cause.** The import, and Python's `load`, checked only cells that were still floats.

**Fix.** The metadata lists the columns with an integer that no float equals. Such a column, also a renamed one, is refused if all its large integers now equal floats.
Copying them to `_overflow` was rejected, since `load` refuses an export with values there.

**Test.** `test_rounded_integer_that_pandas_has_cast_back_is_an_error` failed before the fix.

**Limit.** Nothing in the file shows the rounding of an earlier release's export, or of only some of a column's cells.

**Cost.** A small subset of the rows can be refused wrongly, and then needs `--column-type`. For an Arrow stream other than a `pyarrow.Table`, `load` judges by the first batch with a large integer. At first, [complete exports were refused too](exact-export-refused-as-rounded.md).
