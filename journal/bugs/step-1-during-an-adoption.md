# Step 3 restored another state after an adoption

**Found by** a model tester of the fixes to backups. Step 1 ran during `backup --adopt`, and step 3 after it exited 0 with none of the 20 verified rows.

**Cause.** Without `--at`, a restore selects the replaced database's generation only until the adoption ends.

**Fix.** As for [a future time](future-time-changed-the-generation.md), step 1 advises no purge, and names that generation's `--at`.

**Test.** `step_1_during_an_adoption_names_the_time_of_its_generation`. The tester's script failed before the fix.

**Open.** A model tester of this fix found that step 3 does not end the hold in the backup once the adoption has made the target its source. The generation stays for up to 24 hours.
There was no time for a fix. Expected failure: `step_3_after_an_adoption_ends_the_hold_of_step_1`.
