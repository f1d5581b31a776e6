# Open: a resumption and `--generate-ids` fail under a `queries_per_second` of 0

**Found** by a model tester of the client fixes. Both worked in the last release. The error names the quota, and `--restart` repeats an interrupted import.

**Cause.** [The check for deleted records](resumed-import-omitted-deleted-rows.md) and [the lookup of legacy ids](generated-ids-changed-in-a-grown-file.md) are queries. Without them, rows would be missing or stored twice.

**Not attempted.** Both could be skipped where the tenant's positions show that no other writer has committed.

**Test.** `test_import_is_resumed_with_a_query_quota_of_zero` is an expected failure.
