# A resumption and `--generate-ids` failed under a `queries_per_second` of 0

**Found** by a model tester of the client fixes. Both worked in the last release.

**Cause.** [The check for deleted records](resumed-import-omitted-deleted-rows.md) and [the lookup of legacy ids](generated-ids-changed-in-a-grown-file.md) are queries. Without them, rows would be missing or stored twice.

**Fix.** Under that quota, a commit with only preconditions tests the expected versions, and its error gives the first that differs. An edge has no precondition. Its import resumes if its own
positions are consecutive and nothing has been written since. Otherwise it [probes its edges](edge-import-needed-queries.md).

Comparing `commit_count` with its value at the start was rejected. Every import would first measure the tenant's usage, and any other writer would prevent the resumption of rows too.

**Tests.** `test_import_is_resumed_with_a_query_quota_of_zero` failed before the fix. `test_resumption_detects_a_deletion_with_a_query_quota_of_zero` covers the refusals.
One case of `test_import_fails_with_a_rate_quota_of_zero` required this bug; `test_released_id_is_kept_with_a_query_quota_of_zero` replaces it.

**Cost.** An import with lookups reads the settings once or twice. Under that quota, each lookup takes a commit, and about one more wherever the version changes between two ids.
