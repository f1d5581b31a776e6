# A backup erased the copy of a killed restore in three more cases

**Found by** a model tester of the operator's tools. A restore was killed, a backup without `--keep` exited 0, and the copy was gone.

| Case | Cause | Fix |
|---|---|---|
| `--as`, and a client had recreated the name | Only a tombstone of the source name guarded the copy | Every other selected tenant gets a [hold](backup-between-purge-and-restore.md) |
| An adoption had failed for the tenant | The guard skipped the empty tombstone, so the tenant counted as finished | It applies there too |
| `--at` selected a last copy | Such a generation goes once its name is copied | The [generation's hold](generation-expired-during-restore.md) |

**Cost.** Two GETs for each empty tombstone that a run replaces.

**Tests.** `backup_keeps_a_recreated_tenant_while_it_is_restored_under_another_name`, `last_copy_stays_while_its_restore_into_the_adopter_is_incomplete`.
