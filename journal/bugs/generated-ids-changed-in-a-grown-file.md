# `--generate-ids` duplicated every row of a CSV file that had grown

**Found** by a model tester of the clients. After a row with the zip code `01234` was appended, 1,001 records were 2,001 rows. It is a regression of
[ids that depend on the file alone](import-repeated-after-schema-change.md).

**Cause.** An id hashed values under the types that the whole file gave, so it depended on the other records.

**Fix.** It hashes the text of the record's cells. The typed hash is a second [legacy id](generated-ids-follow-changed-parsing.md), which a record keeps if the tenant has that row.

**Tests.** `test_appended_record_that_changes_a_column_type_changes_no_id`; the tester's script failed before the fix.
`generated_ids_do_not_depend_on_the_schema_or_the_column_types` required the release's typed ids in an empty tenant, which is this bug. It now fixes the new ids of its two
delimited files, and `test_released_ids_of_delimited_text_are_kept_with_any_flags` requires the release's ids, with the same files and flags, where those rows exist.

Rows with the ids of an earlier release needed [a further fix](legacy-id-in-a-grown-file.md).

**Cost.** One query for each batch of a CSV file.
