# An expired Azure token failed a backup, and a partition's limit was no throttling

**Found by** a model tester who had not written the code, with real processes and a mock that follows Microsoft's documents. Nothing ran against Azure itself.

**Cause.** The table of errors knew only S3's codes. Azure answers an expired token with 401 `InvalidAuthenticationInfo`, and a partition's limit also with 500 `OperationTimedOut`.

**Fix.** The first is retried, by which time the token is refreshed. The second counts as throttling, after which a write's outcome is still treated as unknown.

**Test.** `responses_are_classified_by_status_and_code`.

**Cost.** A token that is invalid for another reason has the same code, so its error comes only after the retries.
