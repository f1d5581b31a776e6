# With `--generate-ids`, a tie between two CSV separators was decided silently

**Found** by a model tester of the clients. `Name, Vorname;Alter` was split at the comma.

**Cause.** Without a key column, the first of the separators that fitted equally well won.

**Fix.** Such a file is refused. The tester also saw a numeric `target` beside a `source` stored as strings. That keeps the text, and `--column-type` now overrides it, so it stays.

**Test.** `test_file_that_fits_two_separators_is_refused` failed before the fix.

**Cost.** Such a file needs quotes in its header.
