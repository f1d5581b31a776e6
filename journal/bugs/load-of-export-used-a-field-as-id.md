# `load` took an export's field `id` for the row id

**Found** by a model tester of the clients. It reported 100 rows and stored 10.

**Cause.** The key column of such an export is `_id`, and `load` did not read that from the metadata. The same held for the keys of edges.

**Fix.** `load` refuses the table until `id_field` names a column, and refers such edges to `lantern import`.

**Test.** `test_field_named_id_is_not_taken_for_the_row_id` failed before the fix.

**Cost.** None.
