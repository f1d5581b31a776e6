# A client whose clock was behind could not change pins

**Found** by a model tester of the clients' fixes. With a clock 60 s behind, and 1,060 pin calls of other clients in that minute, renewing, unpinning and pinning failed with `request_expired`. The last release accepted them.

**Cause.** The node refused every UUIDv7 `Idempotency-Key` that was no newer than a call it had forgotten, and the key has the client's time.

**Fix.** A second execution of a renewal, or of any call on a single-use id, can only extend a pin. These calls are never refused, and have their own list of 256,
so they do not raise the horizon of the others either. A new key after the refusal was rejected, since it could repeat a call that a proxy has already delivered.

**Test.** `test_client_with_a_slow_clock_can_renew_a_pin`.

**Cost.** A field at the end of the manifest's trailer, which earlier releases drop. A copy of a renewal that arrives after 256 such calls extends its pin again.

**Open.** A single-use id has the client's time too. It is refused if 1,024 such pins have ended within the client's lag, or 64 if that exceeds 15 minutes:
`client_with_a_slow_clock_can_create_a_single_use_pin` is an expected failure. So is a call on a reusable id after 1,024 others within the lag.
The node cannot tell either from a late copy, so all three SDKs would have to take the time from a node.
