# `unpin_snapshot` removed the longer pin of another caller

**Found** by a model tester of the clients' fixes. Two users of one client pinned one position for 3600 s and 2 s. After the second unpinned, the first got `snapshot_expired`.

**Cause.** The SDKs removed the oldest pin at the position.

**Fix.** All three remove the pin with the earliest `expires_at` at creation, so the position stays pinned as long as any remaining caller asked for.

**Still open.** If the caller with the longer TTL unpins, the longer pin stays until the other caller unpins or it expires, so the second half of the tester's case still fails. Skipping expired pins was rejected: the late unpin of an expired pin would then remove a live one. A position cannot identify the caller; `delete_pin` with the id does.

**Test.** `unpin_keeps_the_pin_that_expires_last` in Rust, and its Python and TypeScript counterparts, failed before the fix. `test_unpin_removes_the_long_pin_of_its_caller` is an expected failure.

**Cost.** No requests. A position can stay pinned until the longest TTL ends.

**Why the rest cannot be fixed.** After `pin_snapshot(600)` and `pin_snapshot(3600)` at one position, both callers' unpins are the same call with the same integer. Removing the long pin is right for one of them, and ends the other's snapshot early. So no rule passes both tests for both orders of pinning, and the SDKs take the safe side.

**Attempt.** Removing the newest pin was tried in Python. It passes the expected failure, and fails `test_unpin_keeps_the_pin_that_expires_last` for the order (600, 3600), which was added for this proof:
the two tests make the same three calls with the same arguments, and require different pins to remain. A subclass of `int` that carries the pin's id would pass both, but TypeScript and Rust have no such number, and it would not survive serialization.
