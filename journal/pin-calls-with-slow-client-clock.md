# A client whose clock is behind cannot change pins

**Found** by a model tester of the clients' fixes. With a clock 60 s behind, and 1,060 pin calls of other clients in that minute, renewing, unpinning and pinning failed with `request_expired`. The last release accepted them.

**Cause.** The node refuses a UUIDv7 `Idempotency-Key` that is no newer than a call it has forgotten, and the key has the client's time.

**Fix.** None was attempted, for lack of time. A new key after the refusal could repeat a call that a proxy has already delivered. Taking the key's time from the node needs a change in all three SDKs.

**Test.** `test_client_with_a_slow_clock_can_renew_a_pin` is an expected failure.

**Cost.** None.
