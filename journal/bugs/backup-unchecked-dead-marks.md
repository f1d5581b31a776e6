# A backup copied the dead marks unchecked

**Found by** a model tester of the operator's tools, on real processes. One bit of one download was inverted. The backup exited 0, the next said
"unchanged", and the restore failed with `corruption`.

**Cause.** Dead marks and overlays above 64 KiB have their own object. The copy verified it while it opened the snapshot, and then uploaded a second download.

**Fix.** Backup and restore verify the bytes that they upload, as they did for runs. A backup then retries the tenant.

**Cost.** One CRC of that object.

**Test.** `damaged_download_of_dead_marks_is_not_stored_in_the_backup` failed before the fix.
