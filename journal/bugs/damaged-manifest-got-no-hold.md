# The restore of a tenant with a damaged manifest stored no hold

**Found by** a model tester of the operator's tools. Step 1 of the replacement exited 1 with "manifest is damaged", which looked like the expected refusal. After the purge, a
backup exited 0 and deleted the only copy.

**Cause.** An error in the plan of one tenant ended the command before it stored its [hold](backup-between-purge-and-restore.md), and before it restored the other tenants.

**Fix.** A damaged manifest is a refusal. Any other error of a plan fails only that tenant, and holds its copy too.

**Cost.** None.

**Test.** `tenant_with_a_damaged_manifest_is_held_and_stops_no_other_restore`. The tester's script showed the bug before the fix.
