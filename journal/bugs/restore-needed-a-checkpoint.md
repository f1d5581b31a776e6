# A restore to a damaged state could not be undone after a commit

**Found by** a model tester, as the rest of [an irreversible rollback](rollback-depends-on-unread-history.md). Once a commit needed the damaged run, checkpoints failed, and so did every restore.

**Cause.** A restore built on a checkpoint of the last position, although it takes only the schema and the request ids from it.

**Fix.** If that checkpoint fails with `corruption`, the restore applies only those two to the previous checkpoint, from the records that the history holds. The history gets the records whole, without a root at their end.
If this restore fails, the tenant is abandoned instead of released, so the next epoch recovers the records from the log.
Verifying every restored run was rejected again: it downloads the tenant, and does not help against later damage.

**Test.** `restore_to_a_damaged_state_can_be_undone_after_a_commit`, now also with a crash, retries of both requests, and a read of the replaced commits after a repair.

**Cost.** None without damage. A tenant without a retention still needs the repair first, since nothing would keep those commits.

## Two gaps

A model tester of this fix found both. `restore_leaves_a_run_with_damaged_keys_or_edges_unread` covers them.

| Symptom | Cause | Fix |
|---|---|---|
| A damaged edge table still stopped the restore | Edge deletions are resolved after the unpublished checkpoint has advanced | The restore builds on the published one |
| After the restore, a write of an id of the damaged run failed queries again | The run stays for its request ids, and was still searched | A part without a live row or edge is not searched for one |

Queries and merges [still read that run](restored-tenant-read-a-replaced-run.md).
