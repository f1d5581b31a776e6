# The Rust SDK reported saved commits as refused after a rejected batch

**Found by** a model tester who had not written the code, from a suspicion of another.

**Symptom.** During an upgrade from 0.3.0, a new node committed a batch and its reply was lost. The tenant was deleted, and an old node answered the hedge with `not_found`.
All 20 saved commits were reported as `refused`. If the tenant had been created again, they ran a second time there.

**Cause.** After a rejected batch, the retry loop sent each commit alone, and dropped both the batch's hedge and its send time. So the deletion seemed to precede every attempt.

**Fix.** The loop keeps both. The send time matters even without a hedge, since a proxy can repeat the batch.

**Test.** `commit_is_unknown_if_its_tenant_was_deleted_after_its_rejected_batch_was_sent`.
