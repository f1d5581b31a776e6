# `--generate-ids` duplicated Parquet rows with `source` and `target`, and a grown TSV file

**Found** by a model tester of the clients. 100 Parquet records that `4e462dd` had imported became 200 rows. A TSV file with quoted cells gave 201 rows for 101 records after `A 5" disk` was appended.

**Cause.** The reader kept a vector as a list for every record with those two columns, although one without a label is a row, whose legacy id hashes base64. The appended quote switched the whole file to `--quoting none`, which changed the text of every cell.

**Fix.** The reader applies the same rule for edges as the import. Under `--generate-ids`, a TSV file with evidence for two quotings needs `--quoting`.
Removing quotes before hashing was rejected, since it would still add quotes to the stored values, and miss legacy ids.

**Tests.** `test_released_id_is_kept_for_a_row_with_a_source_and_a_target` and `test_appended_record_cannot_change_the_quoting_of_ids` failed before the fix.

**Cost.** Some plain TSV files need `--quoting none` with `--generate-ids`.
