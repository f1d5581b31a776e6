# A blob that landed after the sweep of a compaction stayed

**Found by** a model tester of the log's fixes. A blob's first PUT was delayed, a second succeeded, the row was deleted and the tenant compacted. The first PUT landed
after 4 or 7 minutes, and the deleted text was in the bucket after 15.

**Cause.** A compaction lists the blobs once, after 2 to 3 minutes. The next listing came at the end of the epoch, or daily.

**Fix.** If a blob took more than one PUT, its node sweeps the tenant's blobs 14 and 17 minutes later, also if it no longer owns the tenant. S3 accepts a signed request for 15 minutes.

**Test.** `blob_that_lands_after_the_sweep_of_a_compaction_is_erased`. Its first version failed both without and with the fix: it forced the second PUT by a short partition, after
which the simulated store delivers half of the held requests. It now uses a 503.

**Cost.** Two listings for each blob that was hedged or retried, and a read of the manifest for each that finds a blob.

**Second fix.** The timers end with the process (`late_blob_of_a_stopped_node_is_erased`, an expected failure before). So one node lists all blobs every 3 minutes while the member list names a former
member or its stream, and for 18 minutes after that. Each pass costs one listing, and a read of the manifest of each tenant with a blob. A permanent sweep would have replaced the timers, but
an idle cluster must send no listings. A sweep every minute took a takeover of 300 tenants from 52 to 62 listings, above its test's bound of 60.

A PUT that lands in the 15th minute is erased within about 3 more.
