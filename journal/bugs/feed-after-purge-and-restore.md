# A restore during a purge ended the feed without `resume_position`

**Found by** a model tester of the history. A caught-up consumer got a plain `snapshot_expired`, and had no position to continue from.

**Cause.** The purge went on in the restore's epoch with its first position. It kept the restore's record, but the only root was later.

**Fix.** The feed reports that root as `resume_position`. This costs no request.

**Test.** `restore_between_two_attempts_of_a_purge_gives_the_feed_a_resume_position` failed before the fix.
