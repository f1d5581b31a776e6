# `--skip-invalid` stopped at a record that only the node rejected

**Found** by a model tester of the clients. About 2,000 of 49,999 valid rows were stored after a text of 1 MB with line breaks, or 62 levels of nesting.

**Cause.** The import counted a string without its escapes, and did not check the depth.

**Fix.** It computes the node's size and depth.

**Test.** `test_skip_invalid_skips_exactly_the_records_that_a_node_rejects` failed before the fix. `test_request_above_the_body_limit_is_sent_once` relied on the bug: its row of 1.2 MB was invalid, and no longer reaches the proxy. It now has the largest valid row, with the same assertions.

**Cost.** Strings are encoded once more.
