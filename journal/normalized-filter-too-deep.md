# `lantern query` refused a legal nested filter

**Found by** a model tester of the clients. A filter with 50 levels passed over HTTP, but failed in the command.

**Cause.** The Rust client sent the normal form, in which each object with two keys becomes an `$and` list. That tripled the depth. The feed stored the same form.

**Fix.** Above 56 levels, a filter is serialized with each conjunction's deepest member beside the `$and` of the others. Shallower filters and all fingerprints keep the normal form.

**Limit.** The innermost comparisons still take a few more levels than their shortest spelling.

**Cost.** One more traversal of a serialized filter.

**Tests.** `test_command_accepts_a_deeply_nested_filter` failed before the fix; `deeply_nested_filter_of_a_resolution_keeps_its_terms`.

**Stored filters.** The Rust client also failed on a feed page in which an earlier build had stored over 128 levels, the parser's limit. It now takes the operation as text, and splits
the outer levels of one that the parser rejects. That parses such a filter once for each excess level. Test: `deep_normal_form_of_an_earlier_build_is_parsed`.
