# A flipped bit could drop a hold

**Found by** a model tester of the operator's tools, who read the code: `cluster/restores` and `restored` had no checksum.

**Cause.** A changed name or number left valid JSON. A backup also took an unreadable object for one without holds, and so deleted held copies and generations with exit status 0.

**Fix.** `cluster/restores` has a checksum. While it is damaged, a backup copies the live tenants, keeps each state that it replaces and each generation, and exits with 1.

`restored` keeps its format, which released nodes parse. It is only a lower bound beside the clock, so a lower or unreadable value leaves the clock. A higher one could exceed 2⁵³, so a node
ignores a value that is more than an era ahead of both its own and the store's clock.

**Cost.** Two GETs for each run.

**Tests.** `damaged_holds_are_reported_and_drop_no_copy_and_no_commit` replaces `damaged_holds_stop_no_backup_of_a_live_tenant`, which expected exit status 0, and also requires the new commits in the backup.
`damaged_marker_of_a_restore_gives_a_new_name_no_position_that_json_rounds`.
