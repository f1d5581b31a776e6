# An owner with slow bucket reads acknowledged nothing

**Found by** a model tester of takeovers.

**Symptom.** With GETs of 2.1 s, an owner acknowledged no commit for 62 s, stayed ready and kept its tenants. It needs commits that keep arriving; clients that wait for each reply did not show it.

**Cause.** Each read of the member list was cancelled after 2 s, so the membership lease was never renewed. Successful PUTs hid the stall.

**Fix.** The read outlives its poll for the length of the lease, so a store that is slow for all nodes still serves. A lease that is about to end counts as a bucket stall whatever else succeeds, so a slower owner fails `/readyz` and is replaced.

**Test.** `owner_with_slow_bucket_reads_commits_or_is_replaced`, from 1.8 to 30 s on one node and up to 4.5 s on all.

**Cost.** Up to three reads of the list are in flight while the store is slow.
