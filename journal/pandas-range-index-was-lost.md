# A named pandas index of evenly spaced integers was lost

**Found** by a model tester of the clients. The import, and `load` of a pyarrow table, succeeded without the field `invoice` for 7001, 7002 and 7003.

**Cause.** pandas writes a `RangeIndex` only to the metadata.

**Fix.** Both compute the field from it, if the range has the length of the table. `load` refuses a reader with such an index, since its length is unknown.

**Test.** `test_named_range_index_is_a_field` failed before the fix.

**Cost.** A file whose index is named `id` now has ids, so `--generate-ids` no longer applies to it.
