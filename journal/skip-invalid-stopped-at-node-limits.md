# `--skip-invalid` stopped at a record that only the node rejected

**Found** by a model tester of the clients. About 2,000 of 49,999 valid rows were stored after a text of 1 MB with line breaks, or 62 levels of nesting.

**Cause.** The import counted a string without its escapes, and did not check the depth.

**Fix.** It computes the node's size and depth.

**Test.** `test_skip_invalid_skips_exactly_the_records_that_a_node_rejects` failed before the fix.

**Cost.** Strings are encoded once more.
