# The property graph store's deletions kept relations

**Found** by a model tester who had not written the code. `delete(entity_names=…)` had no effect on an entity that was only the end of a relation. `get_triplets` and `delete` with `properties` ignored the properties of relations.

**Cause.** `delete` removed rows, and relations only as the edges of those rows. `properties` was tested only on rows.

**Fix.** `get_triplets` and `delete` share `_select_edges`, which selects as `SimplePropertyGraphStore` does, and `delete` removes those edges before the rows. `get` also returns an end without a row.

**Tests.** `test_deletion_removes_a_relation_whose_ends_have_no_rows` failed before the fix. `test_stores_in_one_tenant_equal_their_references` covers the combinations of arguments.

**Cost.** Edge fields have no index, so `properties` without ids reads all edges of the tenant, as does `get()` without arguments.
