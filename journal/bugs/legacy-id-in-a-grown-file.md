# A row of an earlier release was duplicated once its CSV file changed a column's type

**Found** by a model tester of the client fixes. The release of format 3 imported 100 records with `--generate-ids`. After a record with `01234` was appended, this release stored 201 rows, as that release does.

**Cause.** The legacy id hashes values under the types of the file as it was then, which nothing records.

**Fix.** The first pass records each row that changes a type. A record is also looked up under the types of each prefix of the input that includes it.
Probing only a sample of the records was rejected, since those rows may have been deleted.

**Tests.** `test_released_id_survives_an_appended_record_that_changes_a_column_type` failed before the fix. `test_released_ids_of_each_prefix_of_a_file_are_kept` has ids that `4e462dd` generated.

**Several files.** Types span all files, so the first fix missed a file that grew in the middle of the input. The changes of each single file are now reverted too:
`test_released_ids_survive_a_type_change_in_one_shard`.

**Several grown files.** That still missed changes in two files, and the first value of a column of `NA`. The combinations of prefixes are exponential in the files, so the import now enumerates those of a record's
cells instead. An earlier type of a cell fits its own file up to that line, fits the first record of every file, and precedes the final type. `test_released_ids_survive_type_changes_in_two_shards` and
`test_released_ids_survive_the_first_values_of_columns_in_shards` failed before. Of 63 random sets of shards that grew after an import by `4e462dd`, 3 had duplicates before, and none afterwards.

**Still open.** That enumeration is exponential in a record's ambiguous cells, so it ends after the 127 smallest combinations. It fails `test_released_ids_survive_type_changes_of_eight_columns_in_shards`, an expected failure.

A model tester of the enumeration showed that it also fails for a new first file, whose first record need not fit the earlier types: `test_released_ids_survive_a_new_first_shard_that_changes_a_type`.
Dropping that condition was not tried. It would make far more cells ambiguous, and push more records over the limit.

| Rejected without a trial | Why |
|---|---|
| Refuse a record above the limit | The leading records of any sparse shards with `NA` are above it, and nothing shows that an earlier release has imported them |
| Read the earlier types from the stored rows | The first import by this release overwrites their fields and keeps their ids, so the second would duplicate them |

**Cost.** A hash and a looked-up id for each record and each later row that changes the type of one of its cells. With several CSV files and a tenant that has rows, also one more inference in the first pass,
and up to 127 hashes and ids for a record with ambiguous cells.
