# An edge list with empty labels replaced the documents

**Found** by a model tester who had not written the code. `Source,Target,Type,Id,Label,Weight` with empty labels was stored as rows, with exit status 0.

**Cause.** The [earlier fix](import-of-edges-replaced-rows.md) tested the cells of each record that had a value.

**Fix.** The columns and partition keys of a CSV or Parquet file decide, before anything is stored. JSON has no columns, so the keys of a record decide, also those of null values.

**Test.** `test_edge_with_an_empty_key_does_not_replace_a_row` failed before the fix, in all three formats.

**Cost.** A table that has both rows and edges needs `--id-key id`. A file with `id`, `source` and `target` but no label at all still holds rows, as a table of translations does.
