# Generated ids differed from those of the previous release

**Found by** a model tester of the fixes to the clients.

**Symptom.** The same `import --generate-ids`, before and after the upgrade, gave 150 rows for 120 under the partitions `month=01` to `month=12`,
and 4 for 2 with the CSV header `Body` and `--text body`, or with a list of floats in Parquet.

**Cause.** The release hashed the converted fields. Since [that duplicated rows](import-repeated-after-schema-change.md), an id depends on its file alone.

**Fix.** The import computes both ids. Where they differ, it looks up the release's before it commits the batch, and a record keeps that id if the row exists.

| Rejected design | Why |
|---|---|
| Always generate the release's id | It depends on the schema and the other files, so a repeated import would duplicate rows again |
| Delete the release's id in the same commit | Edges and other references to the row would lose their target |

**Test.** `test_generated_ids_equal_the_released_ones` failed before the fix. As an expected failure, it required the release's ids in an empty tenant.
No import can meet that together with `generated_ids_do_not_depend_on_other_shards`, since the release gave `month=10` one id alone and another beside `month=09`.
The two single files contradict another promise. `4e462dd` gives the record of `notes.csv` the id `7a43f667…`, but `74e80c7d…` with `--text body`, and that of `points.parquet` `f3c47332…`, but `264715b2…` with `--vector`.
`test_id_in_an_empty_tenant_does_not_depend_on_a_declaration` requires one id for each.
The test now stores all or some of the release's rows first, and requires that two imports overwrite them and add no duplicate.

**Cost.** A second hash of each converted record, and one query for each batch in which the ids differ.
