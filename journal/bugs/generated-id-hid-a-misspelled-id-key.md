# A generated id hid a misspelled `--id-key`, and the import merged records

**Found by** a model tester who had not written the code.

**Symptom.** With `--id-key pairid --generate-ids`, a table with `pair_id`, `source`, `target` and `label` was imported as edges, with exit status 0, if one record had an empty `target`. Records with equal ends were merged.

**Cause.** [The check of `--id-key`](import-merged-records-in-four-ways.md) ended at the first row, and that record became a row with a generated id.

**Fix.** Only a row that has the key ends the check.

**Test.** `test_generated_id_does_not_hide_a_misspelled_id_key` failed before the fix.

**Cost.** If both flags are given and no record has the key, the input is read once more before the import.
