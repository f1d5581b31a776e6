# A named pandas index of evenly spaced integers was lost

**Found** by a model tester of the clients. The import, and `load` of a pyarrow table, succeeded without the field `invoice` for 7001, 7002 and 7003.

**Cause.** pandas writes a `RangeIndex` only to the metadata.

**Failed attempt.** Both computed the field by row position if the range had the length of the table. A model tester of that fix showed that sorted and partitioned tables keep the metadata, so records overwrote other rows. With `--generate-ids`, an index named `id` also replaced the generated ids: shards overwrote each other, and a repeated import added rows after an upgrade.

**Fix.** The index is ambiguous. The import refuses it unless `--column-type` names it as `number`, `string` or `skip`; a range of another length permits only `skip`. `load` refuses such an Arrow table and names the remedies. A `DataFrame` has its index values, and loads as before.

**Test.** `test_import_refuses_an_ambiguous_range_index` and `test_load_refuses_an_ambiguous_range_index`. `test_named_range_index_is_a_field` required the guess; it now requires the same values after each remedy.

**Cost.** Such a file needs a flag, and such a table a call.
