# LlamaIndex's `!=` omitted a node whose value is a list

**Found** by a model reviewer of the adapters. With `tags != "a"`, a node with the tags `["a", "b"]` was missing without an error, if ten other nodes had the scalar `"a"`.

**Cause.** A Lantern filter tests the elements of a list, and LlamaIndex compares the whole value. The store raises an error where that differs, but it looked for a list in a sample of ten matches, because no index tells a list from a scalar.

**Fix.** Each row names its lists in `_list_keys`, so the check is exact and runs on the index. For rows of 0.4.0, a negated condition uses `$elemMatch`. To use that for all rows would have read every excluded row in each query.

**Test.** `test_inequality_omits_no_node_with_a_list_among_scalars` was an expected failure, and now also covers `nin`, `not`, lists of one element and rows of 0.4.0. The test of updates in place now expects the new field.

**Cost.** Each row has one more field. A negated condition takes two more queries.

**Two regressions.** A model tester showed that reading the rows of 0.4.0 took 1.4 s in every search of 400,000 rows, and that a `patch` can write a list without updating `_list_keys`.
A store object now remembers the position of its last check for each key, and reads only rows with a later `$version`. The first search then took 17.6 s on a cold debug build, and later ones 6 to 66 ms. The sample of ten matches is back beside the marker, so a patched list behind ten other matches is still missed.
`test_inequality_reads_a_row_of_the_old_release_only_once` and `test_inequality_detects_a_list_that_a_patch_has_written` failed before that.

That cache [failed after a restore](llama-index-inequality-omitted-a-restored-list.md), and is removed together with the sample.
