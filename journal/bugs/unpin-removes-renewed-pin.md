# `unpin_snapshot` removed another caller's renewed pin

**Found** by a model tester of the clients' and the importer's fixes. Two callers of one client pinned one position for 4 s and 2 s. The second renewed its pin for 3600 s, and the first unpinned. The second got `snapshot_expired` after 7 s. Release `4e462dd` passed, so this was a regression.

**Cause.** The session ordered pins by `expires_at` at creation, in all three SDKs.

**Fix.** It takes `expires_at` from the replies to `renew_pin` and to `create_pin`, which renews an existing id.

**Test.** `test_unpin_keeps_the_renewed_pin_of_another_caller` failed before the fix. TypeScript and Rust have counterparts.

**Cost.** No requests.
