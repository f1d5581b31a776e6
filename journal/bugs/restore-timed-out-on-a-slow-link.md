# A restore could not finish over a link of 100 Mbit/s

**Found by** a model tester of the operator's tools. Three of three restores of 830 MiB timed out without storing an object.

**Cause.** Backup and restore started 32 GETs without a size, so the scheduler did not limit their bytes. Together they needed 43 s, and each ended after 30.

**Fix.** They read each object as a range of its known size. So do `verify` for runs and blobs, and `backup` for blobs, which had the same mistake.

**Cost.** The fixed limit on background reads in flight now applies to them. The effect on a fast link was not measured.

**Test.** `restore_succeeds_over_a_link_on_which_concurrent_downloads_would_time_out` failed before the fix.

**Still open.** A model tester of the operator's tools showed that `restore` and `verify` of objects of 16 MiB time out at 10 and 16 Mbit/s. By reading, further GETs start beside an overdue one, and the timeout ignores progress.
No fix was built, for lack of time; reading such an object in small ranges is left to try. `restore_of_full_size_objects_succeeds_over_a_link_of_10_megabits` is an expected failure.
