# `lantern query` refused a legal nested filter

**Found by** a model tester of the clients. A filter with 50 levels passed over HTTP, but failed in the command.

**Cause.** The Rust client sent the normal form, in which each object with two keys becomes an `$and` list. That tripled the depth. The feed stored the same form.

**Fix.** Above 56 levels, a filter is serialized with each conjunction's deepest member beside the `$and` of the others. Shallower filters and all fingerprints keep the normal form.

**Limit.** The innermost comparisons still take a few more levels than their shortest spelling. The Rust client cannot parse a feed page in which an earlier build stored over 128 levels.

**Cost.** One more traversal of a serialized filter.

**Tests.** `test_command_accepts_a_deeply_nested_filter` failed before the fix; `deeply_nested_filter_of_a_resolution_keeps_its_terms`.
The remaining case is the expected failure `deep_normal_form_of_an_earlier_build_is_parsed`.

**Failed attempt.** The operation was read as a `RawValue`, and its outer levels were split by hand. That passed the test, but `serde_json` rejects a `RawValue` that contains
its own marker as a key, which is a legal value in a row: `accepted_values_survive_patches_checkpoints_takeovers_the_feed_and_backups` failed, and the change was reverted.
What is left to try is the feature `unbounded_depth` in the client's parser, with a depth check of its own.
