# Requests outside the rate quotas

**Found by** a model tester of the core, and in the project's own records. Under a quota of 5 commits a second, 3,000 calls of `resolve` each wrote a permanent record within 5.3 s.
`GET …/history/{position}`, which replays records, ignored the query quota.

**Cause.** Only commits, queries and the change feed were charged.

**Fix.** A `resolve` that has to write an abort counts as a commit; one that finds an outcome stays free. A past description counts as a query.

**Tests.** `resolve_counts_as_a_commit_if_it_writes_a_record` and `description_of_a_past_position_counts_as_a_query` failed before the fix.

**Regression.** A model tester of this fix found that under a quota of 0, a client could never decide an unknown outcome. Aborts now get at least one a second:
`resolve_aborts_one_id_a_second_under_a_commit_quota_of_zero`.
