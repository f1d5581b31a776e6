# A backup between the purge and the restore erased the only copy

**Found by** a model tester of the operator's tools. `restore --tenant` asked for a purge. A scheduled backup without `--keep` ran after the purge,
exited 0 and deleted the copy. The restore then failed.

**Cause.** The procedure's first durable step was the purge, which nothing distinguishes from an erasure.

**Fix.** The procedure now starts with the restore. Before it asks for the purge, it stores a hold in `cluster/restores`. A backup fails for a held
tenant that is deleted or recreated, and keeps the copy. The repeated command replaces the hold by its pending entry in one write. A hold expires after 24 hours, so
a mistaken command delays an erasure by at most that, and the backup reports it with exit status 1.

| Rejected, without being built | Why |
|---|---|
| The restore purges the tenant itself | Fencing the owner of a damaged manifest needs the nodes, and `restore` has only bucket access |
| A default `--keep` above 0 | Every erasure would reach the backup later than documented |
| The hold also freezes the copy of a live tenant | An operator who then chooses `--as`, `rollback` or `undelete` would have no backups of it for a day |

**Limit.** A purge that no `restore` has preceded is an erasure, and a backup without `--keep` must copy it. Released builds ignore holds.

**Cost.** One PUT for a refused restore.

**Tests.** `tenant_that_is_purged_for_its_restore_survives_a_scheduled_backup` failed before the fix. The others in `backups/holds.rs` cover expiry, recreation and undelete.
`rerun_refuses_a_finished_tenant_of_which_the_backup_has_a_newer_state` let its backup replace the only copy of the refused tenant by an empty one. It now requires that tenant's rows too.
