# The import changed time ranges, GUIDs and the keys in partitions

**Found** by a model tester of the clients. `2026-03-04 14:00-15:30` became an instant with the offset −15:30, and a GUID in braces became a list. The partition
`id=2026-03-04 10:00:00` gave an id with a `T`, and `id=NA` beside digits gave none. The exit status was 0.

**Cause.** Both cells fit a type and were not known as ambiguous. Partitions were typed without regard to the keys.

**Fix.** A time without seconds or `T` before a minus sign, and a column of single GUIDs in braces, need `--column-type`. A partition of the id is a string. One of `source`, `label`
or `target` is a string only in an edge: treating it so everywhere would turn the `label=1` of a table of rows into text.

**Tests.** `test_time_range_and_guid_need_a_column_type` and `test_partition_of_a_key_keeps_its_text` failed before the fix.
`test_offsets_and_arrays_of_uuids_need_no_column_type` and `test_label_partition_of_rows_has_a_type` cover the ordinary cases.

**Cost.** A `uuid[]` column of PostgreSQL in which every array has one element needs the flag.

**Regressions.** A model tester of the fixes found that `14:00 -0500` needed the flag too, and that an empty `label=` replaced `--label`. Both are as before again:
`test_offset_without_a_colon_needs_no_column_type` and `test_edge_in_an_empty_label_partition_gets_the_default_label`.
