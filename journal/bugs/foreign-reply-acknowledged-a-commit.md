# A gateway's page acknowledged a commit

**Found** by a model tester of the clients. With no node running, Python and TypeScript returned the JSON maintenance page of nginx as the result of a commit.

**Cause.** They accepted any JSON object with status 2xx. Rust parses each reply into its type.

**Fix.** The reply to a write, a query or a lookup must have its route's mandatory key. Any other counts as no reply. Requiring a header was rejected, since a proxy may remove it.

**Test.** A new case of `test_outcome_covers_all_attempts`, which has a counterpart in TypeScript, failed before the fix.

**Cost.** None.
