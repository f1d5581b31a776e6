# A client whose clock was behind could not change pins

**Found** by a model tester of the clients' fixes. With a clock 60 s behind, and 1,060 pin calls of other clients in that minute, renewing, unpinning and pinning failed with `request_expired`. The last release accepted them.

**Cause.** The node refused every UUIDv7 `Idempotency-Key` that was no newer than a call it had forgotten, and the key has the client's time.

**Fix.** A second execution of a renewal, or of any call on a single-use id, can only extend a pin. These calls are never refused, and have their own list of 256,
so they do not raise the horizon of the others either. A new key after the refusal was rejected, since it could repeat a call that a proxy has already delivered.

**Test.** `test_client_with_a_slow_clock_can_renew_a_pin`.

**Cost.** A field at the end of the manifest's trailer, which earlier releases drop. A copy of a renewal that arrives after 256 such calls extends its pin again.

A single-use id has the client's time too, and [can still be refused](single-use-pin-with-slow-client-clock.md).
