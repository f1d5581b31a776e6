# With `timeout=math.inf`, saved commits raised `OverflowError`

**Found** by a model tester who had not written the code. About 155 of 400 commits from 16 threads raised it, and all of those were saved.

**Cause.** A commit that joined another thread's batch passed its remaining time to `Future.result`, whose limit is `threading.TIMEOUT_MAX`. The client's other waits have shorter bounds of their own.

**Fix.** The wait is capped at that limit.

**Test.** `test_threads_share_requests[inf]` failed before the fix.
