# The entries of a partly failed restore misled later commands

A model tester of the backup fixes found both, after a `restore` that succeeded for one tenant and was refused for another. Both were regressions of `cluster/restores`.

- **Its repetition exited 0 without the backup's newer rows,** with `--as` or into another database. The check for a newer backup compared a position of the source with one of the target.
  An entry now has the source's position. Test: `rerun_into_another_database_refuses_a_tenant_whose_backup_has_changed`.
- **After a rollback or a deletion of the restored tenant, every backup failed for it,** because its entry still protected the old copy. A failing command now releases
  the tenants that it has finished, which costs a GET and a PUT. Test: `backup_copies_the_deletion_of_a_tenant_that_a_failed_command_has_restored`.
