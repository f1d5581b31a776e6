# The first `--keep` misdated a released backup

**Found by** a model tester of the fixes to backups. The first backup with `--keep` followed one of `4e462dd`. The earlier state got the new run's time,
so `--at` with a time between the runs failed.

**Cause.** `write_generation` takes the time from `versions.json`, which that build does not write.

**Fix.** If that object does not cover the manifests, the run first completes it with the modification time of the newest manifest. It does so before it rewrites any manifest, so a killed
run loses nothing. The time is an age relative to `backup.json`, which the run has just written, so the offset of the store's clock cancels out. It comes from HEAD requests, since a listing may be stale.
The start time in the old `backup.json` was rejected: a time within a long run would select a state with later commits.

**Cost.** Once, a GET and a HEAD for each tenant. A HEAD has whole seconds, and the result is rounded down, so it can be 2 s and the latency of one PUT early.
`ObjectMetadata` has a new field, and the in-memory store dates its objects.

**Tests.** `first_run_with_a_retention_dates_the_state_of_an_earlier_release` failed before the fix; `state_of_an_earlier_release_has_the_time_of_its_last_manifest_after_a_killed_run`.
