# A resumed import skipped records that it had not stored

**Found** as two suspicions by a model tester who had not written the code. Both held on 0.4.0, with exit status 0.

| Steps | Updated rows, of 16,000 | Cause | Fix |
|---|---|---|---|
| A read fails, the last commit's outcome is unknown, and the import runs again | 13,312 | The records before the error were sent under the request id of the complete batch | After an error of the reader, the state file forbids a resumption before that batch is sent |
| The file changes, but keeps its size and modification time | 4,000 | Those two identified the file | A hash of the content does, as it already did for streams |

The check for deleted records caught the first case only if the skipped rows did not exist yet. Dropping the shorter batch would break the promise that the records before an error are stored,
and the Parquet reader does not tell a failed read from a corrupt file. The inode's change time would save a read, but not every file system keeps it.

**Tests.** `test_batch_that_a_read_error_has_shortened_is_not_skipped` and `test_changed_file_of_the_same_size_and_time_is_a_new_import` fail on 0.4.0.

**Cost.** Each file is read once more. For 50 MB in the page cache, that was [within the noise](../import-refuses-a-second-reading.md#speed); a slow disk was not measured.
