# A restored vector field had an empty index

**Found by** a model tester of the operator's tools, on real processes. A vector field was declared over existing JSON arrays while a backup read the log.
After the restore, an exact search returned 0 rows and `$exists` counted 0 of 1,000, with status 200. `compact` did not repair it.

**Cause.** The backup had the runs from before the indexing, and the activation from the log. So the runs were rewritten under a schema in which
the field was active, not pending. A read then converts the JSON and removes it, and the index build, which looked for the JSON, found none.

**Fix.** For an active field, the build requests the converted vector. Making the backup retry with the newer manifest was not built,
because existing backups need this fix anyway. Runs that an earlier build has rewritten keep their empty index.

**Cost.** None for a pending field.

**Test.** `restored_indexes_have_the_rows_from_before_their_activation` failed before the fix. Its first set-up missed the bug: without
a second tenant, the stream was trimmed, and the backup started again from the newer manifest.
