# A restore into a scratch prefix ended the hold of step 1

**Found by** a model tester of the fixes to backups. Step 1 held a generation in another database's backup. The same command into an empty prefix inspected it. After the purge, the generation expired.

**Cause.** A hold's hash omitted the target, so both commands shared one hold in the backup.

**Fix.** The hash of that hold includes the id of an existing target.

**Test.** `same_restore_into_another_prefix_ends_no_hold`. The tester's script failed before the fix.
