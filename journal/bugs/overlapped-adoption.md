# A backup that overlapped an adoption removed healthy tenants

A model tester of the backup fixes let a scheduled `backup` start during `backup --adopt`. Both exited 1, but `verify` and `restore` then exited 0 without one tenant.
This was a regression of the fix that completes an adoption despite a damaged tenant.

The second run lost that tenant's manifest write to the first, counted it as failed, and replaced the fresh copy with an empty tombstone.

A run now resets only a manifest that still has the replaced database's state, by a conditional write on the version that it compared. That costs one read of the generation.
Test: `adoption_keeps_the_copy_that_another_run_made_of_a_failed_tenant`.
