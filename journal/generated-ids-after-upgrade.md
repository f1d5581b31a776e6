# Generated ids differ from those of the previous release

**Found by** a model tester of the fixes to the clients.

**Symptom.** The same `import --generate-ids`, before and after the upgrade, gave 150 rows for 120 under the partitions `month=01` to `month=12`,
and 4 for 2 with the CSV header `Body` and `--text body`, or with a list of floats in Parquet.

**Cause.** The release hashed the converted fields. Since [that duplicated rows](import-repeated-after-schema-change.md), an id depends on its file alone.

**Fix.** None; the bug is open. Restoring the released ids would restore their dependence on the schema and the other files.
Deleting the released id in the same commit was not attempted.

**Tests.** `test_generated_ids_equal_the_released_ones` is an expected failure. It passes with the release.

**Cost.** An upgrade step: delete the rows of such a file before importing it again.
