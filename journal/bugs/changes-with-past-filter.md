# `lantern changes` failed at a filter that an earlier version had accepted

**Found by** a model tester of the fixes to the clients.

**Symptom.** After an upgrade, a retained `delete_where` with `not` for `$not` inside `$elemMatch` made the command exit with 1 and list nothing.

**Cause.** The Rust client parses the filters in the feed's `resolutions`, and the parser now rejects that spelling.

**Fix.** The command reads only the tag and the range of a resolution, so it also accepts deeply nested filters.
`TenantClient::get_changes` rejected such a page too, and now has a parser for the normalized spelling, without the rules for requests. A first version on `RawValue` rejected values with its reserved key. The rule was not moved to validation, because it depends on spellings that a parsed filter does not keep.

**Tests.** `test_filter_that_only_an_earlier_version_accepted_is_listed` and `a_change_page_with_a_filter_of_an_earlier_version_is_parsed` failed before.

**Cost.** None.
