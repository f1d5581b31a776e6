# Failed searches of several tenants leaked snapshots

**Found by** a model tester who used the product as its manual describes.

**Symptom.** If one tenant lacked the searched field, or the client disconnected, the other tenants' snapshots stayed until `timeout_ms`. After 44,000 such requests they held 1 GB, and those tenants refused everything.

**Cause.** Only the reply to a hold had the id that releases it, and the coordinator dropped the other holds at the first error. A release also needed memory of the tenant's exhausted share.

**Fix.** The coordinator chooses the upper half of the id, in the tagged field `snapshot_id_prefix`, and a release names only that half. Its guard exists before the hold is sent.
The owner chooses the lower half, so a request that arrives twice still cannot replace a snapshot. It also releases a hold that fails or is cancelled before its reply. A release is never refused for memory.

**Rejected.** The first attempt let an abandoned hold reply for another 50 ms, and then cancelled it. The test failed at once: the barrier of a hold takes about that long, so the reply was on its way at the cancellation.
Never cancelling a hold would leave its permission filter running after the client has gone.

**Test.** `search_that_fails_or_loses_its_client_at_any_time_leaves_no_snapshot` ends a search after each of 100 delays.

**Limit.** An owner of 0.4.0 ignores the prefix, so during an upgrade its snapshots can still stay until their timeout. So can those of a coordinator that crashes.
