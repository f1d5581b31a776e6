# Import took a first record with `Infinity` or a postal code for the header

**Found by** a model tester, before the release, with files without a header from psql, DuckDB and pandas. `--generate-ids` stored three of four records and exited with 0.

A header needed letters in each column whose records have none. `Ann,Infinity` above `Bob,1`, and `Ann,K1A 0B1` above `Bob,10001`, met that rule.
Now an infinity counts as a number, and one of those names must be declared or have no digit. A header such as `x1,x2` needs `--header-line 1` for that.
An infinity is the only word other than a missing value that those writers put into a column of numbers or dates.

**Still open.** `Ann,unknown` above `Bob,85` has the form of `name,age` above `Bob,85`. Only a flag for every file without a key column or a declared field would close that,
and it would refuse the most common CSV file. The loss needs such a word in every typed column of the first record, and none in the next hundred.

The same run found that psql's Unicode underline became a row of a table with one column. It is now refused like the ASCII one.

**Tests** are in `tests/test_ambiguous_imports.py`. Four cases failed before the change, and the open one is an expected failure.
