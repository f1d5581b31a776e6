# Import changed the keys of edges in a CSV file that also had rows

**Found by** a model tester who had not written the code. With `id,source,target,label`, the end `2026/03/04` became `2026-03-04`, and `NA` became an id, with exit status 0.

**Cause.** The header decided the key columns. With an id column, `source`, `label` and `target` got inferred types, also in edges.

**Fix.** `source/edge_cells.rs` decides for each record. The keys of an edge keep their text, pass the check of key columns, and do not count toward the type that the column has in rows. Generated ids are unchanged.

**Tests.** `test_edge_keys_keep_their_text_beside_rows` and `test_missing_or_formatted_key_of_an_edge_beside_rows_needs_a_column_type` failed before the fix.
