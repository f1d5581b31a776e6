# A node that started on a read-only disk never cached again

**Found by** a model tester who had not written the code. No error was counted, and after the repair the node neither cached nor removed a deleted tenant's file.

**Cause.** One failed removal at the start disabled the disk tier for good. The same mistake in a running node: a failed removal was ignored, so the file of erased data stayed until a restart.

**Fix.** The tier always exists, and each write or removal first adopts the directory if that has not succeeded yet. A path whose removal fails is kept, listed for the purge, and tried again. Failures are counted.

**Tests.** `disk_that_fails_at_the_start_is_reported_and_used_after_its_repair` and `failed_removal_stays_listed_and_is_repeated`.
