# A row with the key that `serde_json` reserves

**Found by** three model testers, of queries, of storage and of resource guards.

**How it showed.** With no fault, `{"$serde_json::private::RawValue": "[1,2]"}` was stored as `[1,2]`. If the key came second in the request, it was
stored, and every later parse of the row failed: scans and checkpoints gave `corruption`, and after a field drop or bulk patch so did every replay.
Brackets inside its string also passed the depth limit, and stored a row that was too deep for the parser.

**Cause.** With the feature `raw_value`, `serde_json::Value` replaces an object whose first key is that one by the JSON in its string, and `RawValue`
rejects such an object. Rows are stored with sorted keys, where `$` comes first. So admission and replay parsed the same row differently, and a record
was acknowledged that nothing could apply.

**Fix.** `lantern-api/src/json` has the only parsers of users' JSON: a `Value` visitor without a reserved key, and functions that split an object
into unparsed members. Requests, replies, rows, edges, patches, the Rust client and the importer use them.

A released build may have stored a row, edge or patch that is deeper than a commit can make it. Its decoder now returns each array or object below
level 61 as a string of its JSON text. No character is lost, and the row can be exported and committed again. The object that was sent cannot be
recovered, since nothing stored says where it began.

**Rejected.** Refusing the key is smaller, but leaves existing tenants unreadable. Turning the feature off is impossible, because axum enables it.
Lifting the parser's recursion limit would trade an error for a stack overflow, since the trick could be nested, and clients have such limits too.

**Cost.** Each decoded row has its brackets counted once. That was not measured by itself. No format changed.

**Tests.** `accepted_values_survive_patches_checkpoints_takeovers_the_feed_and_backups` (seeded random values) and
`rows_that_format_3_could_not_parse_are_readable_and_writable` (a bucket that `4e462dd` wrote) both failed before the fix.
`key_that_serde_json_reserves_is_imported_and_exported_as_data` covers files.
