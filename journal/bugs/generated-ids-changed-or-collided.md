# Generated ids changed between imports, or collided

**Found by** a model tester of the clients.

**Symptom.** A second import with `--generate-ids` gave 201 rows for 101 records after a new shard had changed a column's type, and 200 for 100 after a column had been
declared a vector. Equal lines of `2024/events.jsonl` and `2025/events.jsonl` became one row.

**Cause.** The hash covered the converted fields, which depend on the schema, `--column-type` and all other files, and only the file's base name.

**Fix.** It covers the fields as that file alone gives them, with lists of floats in the form of declared vectors. Among the files of one name in a command, the
n-th record with a hash gets that hash plus n.

| Alternative | Why not |
|---|---|
| Hash the cells' text | Simpler, but changes most ids of CSV and Parquet files, so the next import after an upgrade would duplicate their rows |
| Hash the full path | A moved file would be duplicated |
| Refuse files of one name | `train/ test/` usually have equal shard names, and different records |

Equal records on one line of two files with one name are still one row if separate commands import them. That input cannot be told from a file that was moved and imported again.

**Tests.** `generated_ids_do_not_depend_on_the_schema_or_the_column_types`, which also holds ids that the previous release gave,
`generated_ids_do_not_depend_on_other_shards` and `equal_records_in_files_of_one_name_get_different_ids`. All failed before.

**Cost.** With the flag, CSV and Parquet cells are converted twice, and files of one name are read once more, with a hash in memory for each record. Ids change once where an earlier import
read a column differently from the file alone, or had a list of floats that was no vector field.
