# LlamaIndex's `!=` omitted a node whose value is a list

**Found** by a model reviewer of the adapters. With `tags != "a"`, a node with the tags `["a", "b"]` was missing without an error, if ten other nodes had the scalar `"a"`.

**Cause.** A Lantern filter tests the elements of a list, and LlamaIndex compares the whole value. The store raises an error where that differs, but it looked for a list in a sample of ten matches, because no index tells a list from a scalar.

**Fix.** Each row names its lists in `_list_keys`, so the check is exact and runs on the index. For rows of 0.4.0, a negated condition uses `$elemMatch`. To use that for all rows would have read every excluded row in each query.

**Test.** `test_inequality_omits_no_node_with_a_list_among_scalars` was an expected failure, and now also covers `nin`, `not`, lists of one element and rows of 0.4.0. The test of updates in place now expects the new field.

**Cost.** Each row has one more field. A negated condition reads the rows of 0.4.0 that it excludes. That was not timed.
