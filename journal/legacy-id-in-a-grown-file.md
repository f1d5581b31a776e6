# Open: a row of an earlier release is duplicated once its CSV file changes a column's type

**Found** by a model tester of the client fixes. The release of format 3 imported 100 records with `--generate-ids`. After a record with `01234` was appended, this release stored 201 rows, as that release does.

**Cause.** The legacy id hashes values under the types of the file as it was then, which nothing records.

**Not attempted.** The import could also look up the id under each type that the column had for a prefix of the file. That takes one more lookup for each change of a type.

**Test.** `test_released_id_survives_an_appended_record_that_changes_a_column_type` is an expected failure.
