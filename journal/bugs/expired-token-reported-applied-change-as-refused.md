# A change that took effect was `refused` after its token expired

**Found** by a model tester of the clients. The reply to a deletion or a commit was lost, and nginx repeated it after the token's expiry.

**Cause.** The SDKs took `unauthenticated` for proof that no copy had run.

**Fix.** All three report it as `unknown` for every change that they have sent, like `overloaded`. A failed lookup precedes the change, and is still `refused`.
A first fix covered only the calls with a lookup of their own, so not commits.

**Rejected design.** The node could report the time since the expiry, and an attempt that was shorter would stay `refused`. That trusts the wall clocks of two
nodes, which must change no outcome, and it misses a key that only one node has removed.

**Tests.** Both cases of `test_applied_call_is_not_refused_if_the_token_expires_before_its_copy` failed before; TypeScript has "an expired token", and Rust a case in `outcome_covers_every_attempt`.
`test_refusal_after_a_lost_reply_is_reported_as_unknown` used `unauthenticated` after a lookup as its example of a certain refusal, which is this bug. It now uses `forbidden`, which every copy with that token gets.

**Cost.** A commit with an expired token is `unknown` even without a proxy. The next step is the same: set a new token, and commit that transaction again.
