# A change that took effect was `refused` after its token expired

**Found** by a model tester of the clients. The reply to a deletion was lost, and nginx repeated it after the token's expiry.

**Cause.** The SDKs took `unauthenticated` for proof that no copy had run.

**Fix.** If the lookup of a change has passed, all three report that error as `unknown`.

**Still open.** A commit has no lookup of its own. Reporting each `unauthenticated` commit as `unknown` would misreport the ordinary case, an expired token without a proxy. Untried proposal: the node reports the time since the expiry, like `age_ms`. The case `commit` of the test is an expected failure.

**Test.** The case `delete` of `test_applied_call_is_not_refused_if_the_token_expires_before_its_copy` failed before the fix. `test_refusal_after_a_lost_reply_is_reported_as_unknown` used `unauthenticated` after a lookup as its example of a certain refusal, which is this bug. It now uses `forbidden`, which every copy with that token gets.

**Cost.** A change whose token expires between its lookup and its attempt is `unknown`, even without a proxy.
