# A CSV header with unnamed columns was skipped as a title

**Found by** a model tester of the fixes to the clients.

**Symptom.** With `--generate-ids`, the header `name,team,,` gave 999 rows for 1,000 records, and `city,` gave 3. The status was 0.

**Cause.** An earlier row was a possible header only if it named more than half of the columns.

**Fix.** With `--generate-ids`, a row with the header's cell count also requires `--header-line` if it names half of the columns and at least two,
or if no empty row separates it from the header. A row that names fewer and precedes an empty row is still a title.

**Tests.** `test_header_with_unnamed_columns_is_not_skipped` failed before.

**Cost.** With `--generate-ids`, a padded title directly above the header needs `--header-line`.
