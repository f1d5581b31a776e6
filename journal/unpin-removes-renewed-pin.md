# `unpin_snapshot` removes another caller's renewed pin

**Found** by a model tester of the clients' and the importer's fixes. Two callers of one client pinned one position for 4 s and 2 s. The second renewed its pin for 3600 s, and the first unpinned. The second got `snapshot_expired` after 7 s. Release `4e462dd` passed, so this is a regression.

**Cause**, from reading the code. The session orders pins by `expires_at` at creation, in all three SDKs. Only Python was run.

**Not fixed.** Untried proposal: update the session's entry from the reply to `renew_pin`.

**Test.** `test_unpin_keeps_the_renewed_pin_of_another_caller`, an expected failure.
