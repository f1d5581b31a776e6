# The first `--keep` misdates a released backup

**Found by** a model tester of the fixes to backups.

**Symptom.** The first backup with `--keep` follows one of `4e462dd`.
The earlier state gets the new run's time, so `--at` with a time between the runs fails.

**Cause.** `write_generation` takes the time only from `versions.json`, which that build does not write.

**Still open.** No fix was tried. The newest modification time of the manifests could replace it.

**Test.** `first_run_with_a_retention_dates_the_state_of_an_earlier_release` is an expected failure.
