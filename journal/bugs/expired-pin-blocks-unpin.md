# An expired pin made every later unpin by position fail

**Found by** a model tester who had not written the code. A client let a pin of an idle tenant expire, pinned again, and unpinned by position. The SDK refused, and the live pin stayed for its TTL.
Two callers with one TTL that started over a minute apart were refused too.

**Cause.** The [check for ambiguous positions](unpin-by-position-leaves-the-longer-pin.md) compared only expiry times, and the sessions never forgot an expired pin.

**Fix.** All three SDKs record each pin's TTL, and refuse only pins that differ in it. A new pin removes from the session those that had expired before it, which its `expires_at` minus its TTL tells without the client's clock.
A pin that expires while another is live still counts: its caller may be late, and must not remove the live one.

**Tests.** `test_unpin_ignores_a_pin_that_expired_before_the_next_one`, `test_unpin_accepts_pins_with_one_ttl_that_start_minutes_apart`, and their equivalents for TypeScript and Rust.

**Cost.** A caller that unpins by position after its pin has expired and another caller has pinned that position removes the other's pin. An id avoids that.
