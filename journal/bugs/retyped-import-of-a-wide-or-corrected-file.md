# A CSV file that 0.2.0 imported was duplicated after many or narrower type changes

**Found** by a model reviewer who had not written the code, among the limits of [an earlier fix](retyped-import-after-a-deleted-first-row.md).

**Cause.** The check tried the 255 smallest combinations of other types, so it missed a stray line that turns twelve columns into strings. It looked for a type that had become narrower only in the first record.

**Fix.** It also tries all cells as their narrowest type, and all as strings. It looks for a narrower type in the first four values of each column.

**Tests.** `test_stray_line_that_changes_many_types_of_a_released_import_is_refused` and `test_narrower_type_of_a_released_import_is_refused` fail on 0.4.0.

**Cost.** Up to 257 ids are looked up for each record that holds such a value, which in a dense table are four records instead of one.

**What remained.** A narrower type was missed if those four rows were deleted or edited too, and so was a change of over eight columns that neither extreme covers. [The stored rows](retyped-import-after-four-deleted-rows.md) now cover most of both.
