# An export's integers were imported rounded after `convert_dtypes()`

**Found** by a model tester of the clients. pandas read an integer column with a missing cell as floats, and cast them back. 1767225600123456789 was stored as …768, with exit status 0.

**Cause.** The import, and Python's `load`, checked only cells that were still floats.

**Fix.** The metadata lists the columns with an integer that no float equals. Such a column, also a renamed one, is refused if all its large integers now equal floats.
Copying them to `_overflow` was rejected, since `load` refuses an export with values there.

**Test.** `test_rounded_integer_that_pandas_has_cast_back_is_an_error` failed before the fix.

**Still open.** Exports of `4e462dd` lack that list, although its manual promises that rounded integers fail. An attempt took every column of integers for listed if pandas had written the table. It detected the rounding,
but a model tester showed that it refused exact nanosecond times of whole seconds, which that release imports. Rounding 2⁶⁰ + 1 gives the same file as an exact 2⁶⁰, so no rule passes both cases, and the attempt was undone.
`test_rounded_integer_in_an_export_of_an_earlier_release_is_an_error` is an expected failure, and `test_exact_values_in_an_export_of_an_earlier_release_are_accepted` guards the other case.

The rounding of [only some cells](partly-rounded-export.md) and of [partition keys](rounded-partition-keys.md) needed further fixes.

**Cost.** A small subset of the rows can be refused wrongly, and then needs `--column-type`. At first, [complete exports were refused too](exact-export-refused-as-rounded.md).
