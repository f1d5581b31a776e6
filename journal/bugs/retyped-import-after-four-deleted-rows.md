# A corrected CSV file that 0.2.0 imported was duplicated if its first four rows were gone

**Found** as the limit of [the fix before](retyped-import-of-a-wide-or-corrected-file.md). The import also missed a change of some, but over eight, of a record's columns.

**Cause.** The check guessed the earlier types. The guesses are exponential in the columns, so it made them for few cells and few combinations.

**Fix.** That release stored the values that it hashed. The import reads one page of the rows whose values may have other types than the file's columns, and joins them with the records by their values under one type.
A match gives the record's earlier id without a guess. The refusal still needs a row with that id, so it is never wrong.

| Option | Result |
|---|---|
| Change each column alone, in every record | Not built. One more hash for each cell of every import into a tenant with rows, and two corrected columns are still missed |
| Ask which columns have values of another type, and try their combinations | Not built. Shards with a column of only `NA` give a healthy tenant several such columns, and each record up to 257 hashes |
| Read all rows | Not built. Each small import would take time in proportion to the tenant |
| **Join the records with one page of the rows of other types** | Chosen |

[An earlier entry](legacy-id-in-a-grown-file.md) rejected the stored rows, because an import overwrites their fields. But an import with other types is now refused, so it no longer does. The guesses stay, since they need no stored value.

**Tests.** `test_narrower_type_duplicates_no_released_row_after_deleted_ones` was an expected failure. It failed before the fix, as did `test_narrower_type_of_a_patched_row_after_deleted_ones_is_refused` and `test_type_changes_of_some_of_many_columns_are_refused`.
`4e462dd` also imported 11 random files with a stray last record. After that record was removed and the first four were edited, all 11 were duplicated before the fix, and refused without a change after it.

**Cost.** One more query for a CSV import with `--generate-ids` into a tenant with rows, which the test of the number of lookups now expects. It returns no row of a consistent tenant, unless the file has a column of dates or arrays: the index cannot tell those from strings, so up to 10,000 rows are read.
An import of one record with a date beside 300,000 rows took 0.13 to 0.21 s on a debug build, and 0.10 to 0.11 s before on a release build. If a row has another type, each record is parsed once more.

**Still open.** The check needs one row of that import with its earlier values in the page. It has none if all were converted since, if 10,000 other matching rows precede them, or under a `queries_per_second` of 0.
The first case has no complete fix: only the hash is left, and finding its types takes a guess for each combination. It is the expected failure `test_narrower_type_duplicates_no_released_row_after_deleted_ones[True]`.
The join also misses a change between two types that are not strings, such as two notations of an array.
