# A repeated header of concatenated CSV files became a row

**Found** by a model tester of the clients. With a byte-order mark, boolean columns became strings. With another column order, values were swapped. The status was 0.

**Cause.** Only an identical row counted as a repeated header.

**Fix.** The comparison ignores the mark. A row with the header's names in another order is refused, unless `--header-line` says that it is a record.

**Test.** `test_repeated_header_with_a_byte_order_mark_is_skipped` and `test_repeated_header_in_another_order_is_refused` failed before the fix.

**Cost.** The cells of a row with the header's length are sorted.
