# The retry of a commit that 0.1.1 had applied was `refused` if it no longer parsed

**Found** by a model tester who had not written the code, in 3 of 1,788 retries across an upgrade from 0.1.0. One was `delete_edges` with `"label": null`.

**Cause.** [The fix before](retry-refused-after-an-upgrade.md) looked up the request id only of a body that parses, and two later rules are in the parser.

**Fix.** For any body that fails to parse, the owner reads only its request id. If that has a record, the error's outcome is `unknown`, and its message names `resolve`.
The owner cannot replay the outcome, because it cannot tell the same commit from another one with a reused id. Moving the two rules out of the parser would have covered only those two.

**Test.** `retry_that_no_longer_parses_is_not_reported_as_refused`.
