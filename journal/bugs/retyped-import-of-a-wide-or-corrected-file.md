# A CSV file that 0.2.0 imported was duplicated after many or narrower type changes

**Found** by a model reviewer who had not written the code, among the limits of [an earlier fix](retyped-import-after-a-deleted-first-row.md).

**Cause.** The check tried the 255 smallest combinations of other types, so it missed a stray line that turns twelve columns into strings. It looked for a type that had become narrower only in the first record.

**Fix.** It also tries all cells as their narrowest type, and all as strings. It looks for a narrower type in the first four values of each column.

**Tests.** `test_stray_line_that_changes_many_types_of_a_released_import_is_refused` and `test_narrower_type_of_a_released_import_is_refused` fail on 0.4.0.

**Cost.** Up to 257 ids are looked up for each record that holds such a value, which in a dense table are four records instead of one.

**Still open.** If a correction has narrowed a type, and those four rows are deleted or edited too, the other rows are stored twice: `test_narrower_type_duplicates_no_released_row_after_deleted_ones` is an expected failure.
A change of over eight columns that neither extreme covers is missed too, and has no test. Nothing records the types or the release of an import, so a complete check would hash every combination for every record, in each import into a tenant with rows.

**A fix that was undone.** Commit `59167f99` read one page of the rows whose values have other types than the file's columns, and joined them with the records. That found the earlier ids without a guess, and refused 11 of 11 files that had been duplicated.
But its filter has up to three conditions for each column, and each reads all rows if the index does not cover the path. A model tester's import of three records then always timed out beside 30,000 rows with long column names, or 300 rows with 4,000 columns.
That breaks plain use for a case that needs a file of 0.2.0, so it was undone. It also missed rows that had been converted since, of which only the hash is left. Reading an unfiltered page, or ignoring that query's failure, was not tried.
