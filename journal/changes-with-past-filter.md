# `lantern changes` failed at a filter that an earlier version had accepted

**Found by** a model tester of the fixes to the clients.

**Symptom.** After an upgrade, a retained `delete_where` with `not` for `$not` inside `$elemMatch` made the command exit with 1 and list nothing.

**Cause.** The Rust client parses the filters in the feed's `resolutions`, and the parser now rejects that spelling.

**Fix.** The command reads only the tag and the range of a resolution, so it also accepts deeply nested filters.
`TenantClient::get_changes` still rejects such a page. The rule was not moved to validation, because it depends on spellings that a parsed filter does not keep.

**Tests.** `test_filter_that_only_an_earlier_version_accepted_is_listed` failed before. `a_change_page_with_a_filter_of_an_earlier_version_is_parsed` is an expected failure.

**Cost.** None.
