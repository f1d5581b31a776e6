# A crash after the daily sweep left late objects for another day

**Found** by a model tester who had not written the code. A node was killed within 5 s after its sweep, and a purged tenant's late run stayed in the bucket.

**Cause.** The sweep only schedules its deletions of tombstones' objects, blobs and segments, but it stored its day at once. A resumed sweep also stored the day,
although the crashed process may not have finished its pages, and although only that process knew the unreferenced dedicated streams.

**Fix.** The day is stored 200 s after the sweep's end. A resumed sweep stores none, so a whole one follows it.

I first meant to add those tombstones to the node's roster. But that is uploaded up to 20 s later, and covers neither blobs nor streams.

**Tests.** `crash_after_the_end_of_a_daily_sweep_leaves_no_late_run_of_a_purged_tenant` and `resumed_daily_sweep_is_followed_by_a_whole_one`.

**Cost and limit.** A crash during a sweep, or a restart within 200 s after it, costs one more sweep. The delay is not a proof: if the bucket refuses deletions for all that time and the node then crashes, the next day's sweep makes them.
