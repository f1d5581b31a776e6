# Merges did not speed up with the log

**Found by** a model reviewer, who restored a deleted test.

**Symptom.** The merges of a node with two cores read 133 MB/s at any log rate. They need about 2.25 times what the log uploads.

**Cause.** Their bytes in flight were fixed for each core. The controller that [this replaced](../overload.md) had a floor in proportion to the log.

**Fix.** Merges get the bytes of one core for each 16 MB/s of segments and blobs, averaged over 2 s, if that is more than their fixed share. This covers reads and uploads.
The input is only what was committed, so no overload raises it.

**Test.** `merges_keep_up_with_a_log_of_80_megabytes_a_second`. It does not cover uploads.

**Cost.** Nothing changes below 16 MB/s for each core. Above that, merges take more of the link and of the I/O threads, which was not measured on real nodes.
