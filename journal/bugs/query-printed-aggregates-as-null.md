# `lantern query` printed each group of an aggregate as `null`

**Found by** a model tester who had not written the code, on real processes.

**Cause.** The table knew only the groups of a `count`, which have a `value`. It also omitted the `error_bound` of a `pagerank`.

**Fix.** It prints the key, a column for each metric, and the error bound.

**Test.** `query_and_status_print_tables_and_json` now has an aggregate.
