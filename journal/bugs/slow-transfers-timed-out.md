# A slow transfer was repeated and timed out

**Found by** model testers who had not written the code, and listed as a known issue.

**Symptom.** `restore` exited with `timed out` when it uploaded objects of 16 MiB over 10 Mbit/s, and a `backup` sent each byte up to four times. The opposite error delayed the resend of a lost
upload of an idle node by up to 8 s.

**Cause.** Hedges and timeouts counted from the start of an attempt, against a predicted duration.

**Fix.** They count from the last movement of its bytes; see [transfer-progress.md](../transfer-progress.md). The S3 simulator now reads and writes bodies at the rate of its link, where it used to wait first.

**Tests.** `restore_uploads_full_size_objects_over_a_link_of_10_megabits`, which was an expected failure, and `progress.rs` of the bucket's tests, with four link rates and both directions.
