# With equal vectors, a larger `limit` changed the first rows

**Found by** a model tester of queries: with each vector stored in two runs, 15 of 3,000 searches had another top 10 at `limit` 11.

**Cause.** A later batch set aside only the rows that scored above the last ranked row. A missed copy of that row tied with it, was appended,
and was then sorted before it by its id.

**Fix.** The comparison uses the score and then the id, like the final order.

**Tests.** `larger_limit_only_appends_rows_if_two_runs_have_equal_vectors`. `tie_that_spans_several_batches_precedes_all_other_rows`
checks that the fix sets no row of a large tie aside; it also passes without the fix.

**Cost.** One more read of ids if a tie crosses batches and runs. Such a copy is now returned only when the result would be short, like any missed row.
