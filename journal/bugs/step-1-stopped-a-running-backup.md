# Step 1 stopped the deletions of a running backup

**Found by** a model tester of the fixes to backups. At write version 3, the run exited 0 and kept a purged tenant.

**Cause.** A regression: [step 1 rewrites the record](old-backup-deletes-held-copy.md), and a run took any other ETag for a later run.

**Fix.** That write keeps the nonce, by which a run now recognizes its record. That costs one GET before it adds a generation.

**Test.** `step_1_at_version_3_stops_no_erasure_and_no_generation_of_a_running_backup`. The tester's script failed before the fix.
