# A row of an earlier release was duplicated once its CSV file changed a column's type

**Found** by a model tester of the client fixes. The release of format 3 imported 100 records with `--generate-ids`. After a record with `01234` was appended, this release stored 201 rows, as that release does.

**Cause.** The legacy id hashes values under the types of the file as it was then, which nothing records.

**Fix.** The first pass records each row that changes a type. A record is also looked up under the types of each prefix of the input that includes it.
Probing only a sample of the records was rejected, since those rows may have been deleted.

**Tests.** `test_released_id_survives_an_appended_record_that_changes_a_column_type` failed before the fix. `test_released_ids_of_each_prefix_of_a_file_are_kept` has ids that `4e462dd` generated.

**Several files.** Types span all files, so the first fix missed a file that grew in the middle of the input. The changes of each single file are now reverted too:
`test_released_ids_survive_a_type_change_in_one_shard`.

**Still open.** If several files have changed types, the earlier types are one of a number of combinations that is exponential in those files, and the attempt above tries only a linear number.
`test_released_ids_survive_type_changes_in_two_shards` is an expected failure. The first value of a column of `NA` is not reverted for later files, which would cost a lookup for most `NA` cells.

**Cost.** A hash and a looked-up id for each record and each later row that changes the type of one of its cells.
