# Import dropped a column `label`, `source` or `target` that was added to an export

**Found** by a model tester of the clients. After `frame["label"] = …`, or a renaming of `url` to `source`, the rows lacked that field, with status 0.

**Cause.** `restore_operation` removed the edge keys from every record.

**Fix.** It takes them only from a record without an id.

**Test.** `test_added_column_with_the_name_of_an_edge_key_is_a_field` failed before the fix.

**Cost.** None.
