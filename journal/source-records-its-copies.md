# The source of a copy records the target's name

**Problem.** A caller sends `copy` to the source, but only the target recorded the request id. `resolve` on the source therefore aborted an id that it had never
seen, and answered `aborted` for a copy that had succeeded. [The first fix](bugs/resolved-copy-reported-aborted.md) kept the target in the calling client, so another
client, another process and plain HTTP still got the wrong answer. Nor did that answer stop a copy that arrived later.

| Option | Verdict |
|---|---|
| The SDKs put the target's name into the request id | It misses ids that the caller supplies, and those are the ones that a restarted process still has |
| The source commits the request id itself | The copy can still fail, so `committed` would be wrong. The id could not be used for a commit of the source either, which works today |
| The source's manifest lists its copies, beside their pins | The manifest is bounded, so the answer would become wrong again after enough copies |
| The node forwards `resolve` to the target | A released SDK would take the target's position for the source's, and send it as `min_position` |
| **The source appends a marker under a derived id, and answers with the target's name** | Chosen. It lasts as long as request ids do, needs no new record format, and the SDK asks the target with its own token |

The marker and an abort are records of one log, so their positions decide a race between `copy` and `resolve`.
The marker is the last step before the target is created. It first preceded the copying, so a copy with an invalid `time` also took a position,
which `time_before_a_record_with_a_future_timestamp_is_refused` detected.

**Cost.** A copy takes one position of its source and one more log write, also with a token that has only `read` there. The marker is never dropped.
It needs write version 5, because the source's owner must know the request. The clients still remember their own targets, which serves tokens without `write` on the source.

**Limits.** If one request id is used for copies to several targets, the source names the first. A copy fails if its source is deleted before the marker.
An operator's copy of a tenant that was already deleted has no marker; that source answers `tenant_not_found`.

## Test changes

The new tests are `test_new_client_resolves_a_copy_through_its_source`, `test_copy_fails_after_its_source_has_aborted_the_request_id` and Rust's
`new_client_follows_the_source_of_a_copy_to_its_target`. TypeScript's "the request id of a copy is resolved in its target" also asks a new client.
The history tests in `test_api.py` and `api.test.js` expect the restore that follows a copy one position later.
