# A few uncached reads prevented the takeover of a node whose writes hung

**Found by** a model tester who had not written the code.

**Symptom.** The store answered 30% of all requests with 503, and all writes of one node hung. With two queries a second of uncached rows, that node kept its tenants
for the 40 s of the run in five of eight clusters. Without the queries it was replaced in 7 to 8 s.

**Cause.** On such a store only the [test for a write outage](no-takeover-on-a-degraded-bucket.md) fails a node. A node omits it while `required_test` exceeds 16 KiB, because its link may
only be full. That size includes the downloads of the last 2 s while the read trial is paused, and throttling pauses that trial permanently. So 8 KB/s of downloads disabled or restarted the test.

**Fix.** Downloads that fill a link delay the poll of the member list as much as the responses to writes. So they no longer count while a poll in the last 2.5 s has taken at most 0.5 s.
That window is shorter than 64 attempts, so a first verdict needs a timely poll during the attempts. The transfer that a witness must make is unchanged.

These alternatives were rejected without being built:

- A higher limit for downloads only moves the trigger, because the capacity of the link is unknown.
- `is_link_slow` measures uploads, and a slow link need not be full.
- Omitting the test after any slow poll would restart it often, since retries after a 503 make polls slow.

**Tests.** In `owner_with_hanging_writes_and_uncached_reads_is_replaced_on_a_throttling_store`, no commit succeeds in 40 s without the fix, with each of its four seeds. With the fix, 16 seeds take 6.8 to 8.0 s.
The tester's script takes 6.8 to 8.3 s in eight clusters of a debug build. `owner_whose_downloads_fill_its_link_keeps_its_tenants_on_a_throttling_store` covers the case that the limit is for, and passes with and without the fix.

Two earlier versions of the first test did not show the bug. One had 3 MB of rows, and a cache without a disk downloads an object of up to 8 MiB whole.
The other held writes for the default of 0 to 60 s, and most of its commits succeeded within 5 s even without the fix. One of its 16 seeds took 11.9 s with the fix, which was not traced.

**Limits.** An upload of over 16 KiB still disables the test. So do downloads while no poll is timely. From reading the code, downloads of 6 MB/s or more
also keep `counted_stall` at zero on such a store, because twice their transfer time at 100 Mbit/s is subtracted from it.
