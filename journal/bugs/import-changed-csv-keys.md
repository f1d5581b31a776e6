# The ids `NA` and `NULL` merged records, and `2.0` gave dangling edges

**Found** by a model tester who had not written the code. R and MySQL write a missing id as a word, and all such records became one row. pandas writes an integer column that once had a missing value as floats, and its edges reached no row. Both exited with 0.

**Cause.** A key column of a CSV file was text without any check.

**Fix.** The first pass refuses a key column with an unquoted marker of a missing value, or with only integers of which one is not written as its digits. `--column-type NAME=string` keeps the text.
Converting `2.0` to `2` would be a guess, since it may be a version, and a float has already lost the digits of a large id.

**Test.** `test_missing_or_formatted_key_needs_a_column_type` fails on 0.4.0.

**Cost.** A list of countries with Namibia's `NA`, or a label `none`, needs the flag.
