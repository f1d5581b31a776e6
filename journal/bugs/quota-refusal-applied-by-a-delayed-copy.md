# A commit that the storage quota had refused was applied later

**Found** by a model tester of the clients. nginx resent a commit that a slow link held, and the second copy got 413 `logical_bytes`. The SDK raised `RefusedError`, the user freed space, and the first copy arrived and committed.

**Cause.** The SDKs allowed for a proxy's copy only if a refusal was retryable, or had one of a few codes. This one is neither, but it is not permanent.

**Fix.** All three report a refusal with the key `quota` as `unknown`. Resolving the id first was rejected: the same transaction could then never be sent again, which the manual allows.

**Tests.** `test_commit_is_not_refused_while_the_quota_may_admit_a_delayed_copy` failed before the fix; TypeScript has "a storage quota", and Rust `refusal_by_the_storage_quota_is_unknown`.

`test_settings_quotas_and_usage` required `RefusedError`, which is this bug, and now requires `UnknownOutcomeError`.

**Cost.** The error is `unknown` even without a proxy. The next step is to commit the same transaction again, or to resolve it.
