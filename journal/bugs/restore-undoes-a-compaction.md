# A restore kept a deleted and compacted row in the bucket (partly open)

**Found by** a model tester of the core. It deleted a row, compacted, and undid a later commit. No request returned the row, but it was still stored at its deadline.

**Cause.** The restore replayed from a root before the compaction, and made its runs the present ones. One dead row starts no merge.

**Fix.** The trailer has the position of the last compaction. A restore from a root or a pin up to it sets a flag there, and each owner then compacts in the background until one has finished.
A root at each compaction was rejected: it would keep a full copy of the tenant for each, and would not cover the positions before it.
The first version compacted at once, and failed `retry_joins_an_operation_that_outlasts_the_proxy_timeout` with a second merge during a purge. By the code, an idle release could also cancel it. It now waits 30 s, and keeps the tenant open.

**Test.** `compacted_row_is_erased_after_a_restore_to_a_later_position` fails without the fix.

**Cost.** One compaction after such a restore, and a few bytes in each manifest, which earlier releases ignore and drop.

**Open.** The root of the restore names the old runs, so the deadline starts again with the new compaction. A compaction by an earlier release is not recorded.
Expected failure: `late_restore_does_not_delay_the_erasure_of_a_compacted_row`.
A model tester of the fix found two more faults, which have no fix or test. A backup drops the flag with the trailer. At 16 Mbit/s, the compaction times out and is retried every 30 s without a limit.
