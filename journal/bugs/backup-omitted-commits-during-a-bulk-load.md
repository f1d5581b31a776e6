# A backup during a bulk load lacked commits that were acknowledged before it began

**Found by** a model tester who had not written the code, on real processes. `backup`, `verify` and `restore` exited with 0, and the restored tenant had 0 of 20 such commits.

**Cause.** `backup` skipped the log once it had seen three checkpoint positions, because a checkpoint used to begin after the one before it was published.
Overlapped checkpoints ended that, and only a comment had stated it.

**Fix.** The shortcut is deleted. [Each tenant's position comes from its log](../backup-position-from-the-log.md).

**Test.** `backup_has_the_commits_that_follow_checkpoints_which_are_published_during_it` publishes five checkpoints at 140 combinations of the backup's requests.

**Cost.** A tenant's copy has the state at the first read of its log, or a later checkpoint. A repeated attempt no longer adds the commits since then.
