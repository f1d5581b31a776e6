# An unpin by position removed the pin of another caller

**Found by** model testers who had not written the code, in two ways: the caller's own pin had expired, or both pins had one TTL and the other caller renewed its pin afterwards.

**Cause.** The SDKs guessed the caller's pin from TTLs and expiry times. That rule had already been [corrected](unpin-with-different-ttls.md) [twice](expired-pin-blocks-unpin.md). No such rule can be right.
After a pin has expired and the position has been pinned again, the late unpin of the first caller and the unpin of the second are the same call, and need opposite results.

**Fix.** A position selects a pin only if the client has exactly one there that has not been unpinned. Otherwise the call fails without a request. The SDKs no longer record TTLs, expiry times or renewals.

Counting the unpins, and removing all pins at the last one, would keep every program running. It was rejected because one abandoned pin would make each later unpin succeed without an effect, which delays erasure silently.

**Tests.** `test_late_unpin_keeps_the_pin_of_another_caller` was an expected failure. It now requires the error, as do `test_unpin_keeps_the_pin_of_another_caller_with_the_same_ttl` and their counterparts in TypeScript and Rust.

**Cost.** A program must pass the pin's `id` if its pins overlap at one position, or if it lets one expire and pins that position again.
