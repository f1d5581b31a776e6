# The import ignored `--id-key` for an edited export, and merged its rows

**Found** by a model tester of the clients. An export of 100 papers was split into 300 chunks with pandas, which keeps the export's metadata. With `--id-key chunk_id`, the import reported 300 rows and stored 100.

**Cause.** The rows of an export always took their ids from its own id column.

**Fix.** A row of an export is invalid if `--id-key` names one of its fields whose value is not its id. Honouring the flag was rejected, since the export's edges would lose their rows.
The flag alone is no error, since it may be meant for other files of the command.

**Test.** `test_id_key_that_differs_from_the_ids_of_an_export_is_refused` failed before the fix.

**Cost.** None without the flag.
