# A restore kept a deleted and compacted row in the bucket

**Found by** a model tester of the core. It deleted a row, compacted, and undid a later commit. No request returned the row, but it was still stored at its deadline.

**Cause.** The restore replayed from a root before the compaction, and made its runs the present ones. One dead row starts no merge.

**Fix.** The trailer has the position of the last compaction. A restore from a root or a pin up to it sets a flag there, and each owner then compacts in the background until one has finished.
A root at each compaction was rejected: it would keep a full copy of the tenant for each, and would not cover the positions before it.
The first version compacted at once, and failed `retry_joins_an_operation_that_outlasts_the_proxy_timeout` with a second merge during a purge. By the code, an idle release could also cancel it. It now waits 30 s, and keeps the tenant open.

**Test.** `compacted_row_is_erased_after_a_restore_to_a_later_position` fails without the fix.

**Cost.** One compaction after such a restore, and a few bytes in each manifest, which earlier releases ignore and drop.

## The root of the restore

The root that a restore adds named the old runs, so the deadline started again with the new compaction.

| Option | Result |
|---|---|
| Rewrite the runs before the restore | Not built. A restore would take as long as a compaction, which was 49 s for 4.5 GB in a copy |
| A cleaning pin, as for a copy | Not built. An owner of 0.4.0 would install its rewritten runs in the earlier roots too, which need the rows |
| **List the restore in the trailer, and replace the runs only from its position to the next restore** | Chosen. Those states all derive from its root, so no dead marks need a comparison. An owner of 0.4.0 drops the list, which leaves the old behavior |

A backup has no history, so it now turns a pending compaction into the cleaning pin of a copy. That has no test.

**Tests.** `late_restore_does_not_delay_the_erasure_of_a_compacted_row` was an expected failure. `cleaning_of_successive_restores_changes_no_retained_state` guards against a wrong replacement.

**Cost.** Such a restore can rewrite a run twice, for its root and for the present state. A deletion with a retention waits for the first.

**Open.** A compaction by a release that does not store its position starts no cleaning. At 16 Mbit/s, the compaction timed out and was retried every 30 s without a limit.
