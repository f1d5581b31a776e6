# An edge list with an `id` column replaced the documents

**Found** by a model tester who had not written the code. `import --label cites` of `id,source,target` replaced 99 of 100 papers, stored no edge, and exited with 0.

**Cause.** Any record with an `id` was a row, and `--label` was ignored.

**Fix.** A record that is valid both as a row and as an edge is invalid until `--id-key` says which. An edge list can also be taken for rows because of its column names (`id,from,to`)
or a wrong `--id-key`, so with `--label` the import first reads up to the first edge, and refuses an input that has only rows. Beside `--column-type id=skip`, the ends of an edge were typed like fields, and now keep their text.

**Tests.** `test_edge_with_an_id_does_not_replace_a_row`, `test_label_without_any_edge_is_refused` and `test_edge_keys_keep_their_text_beside_a_skipped_id` fail on 0.4.0.

**Cost.** Rows with the fields `source`, `target` and `label` need `--id-key id`. With `--label`, the records before the first edge are read twice.
