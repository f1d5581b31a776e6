# Step 1 held no copy in a backup without an id

**Found by** a model tester of the operator's tools. With a backup of `f51facf`, or one that had lost `backup.json`, step 3 exited 0 with none of 20 rows.

**Cause.** The restore took it for another database's backup, although the next run continues it.

**Fix.** It counts as the target's. A wrong guess is harmless, since [no position replaces another](second-selection-dropped-a-hold.md).

**Test.** `copy_is_held_in_a_backup_without_an_id` failed before the fix.
