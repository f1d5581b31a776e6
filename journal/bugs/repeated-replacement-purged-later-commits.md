# The rerun of `restore --replace` purged later commits

**Found by** a model tester who had not written the code, on real processes. The command was killed in its last step, clients committed, the tenant was rolled back
or undeleted, and the rerun exited with 0 and left 1 of 11 rows. A model reviewer of the manual added the kill between the last write and the exit, which had the same effect without a rollback.

**Cause.** The rerun inferred the end of the swap from the tenant's last restore generation, which each rollback replaces. A finished command left no trace.

**Fix.** [The database stores each applied replacement](../stored-replacements.md), and the same command needs `--supersede` to replace the tenant again. The test of the generation,
which `restore --tenant` and `backup` also use, is now a lower bound, so a rollback no longer makes a restored tenant look unfinished.

**Tests.** `rerun_of_a_replacement_keeps_every_commit_of_the_replaced_tenant`, `rerun_of_a_tenant_restore_keeps_every_later_commit_and_lets_backups_continue` and
`repeated_command_succeeds_only_while_the_tenant_equals_the_selected_copy`.

**Cost.** Two more PUTs for each replacement, and an entry that stays in `cluster/pending-restores`. A second replacement with the same arguments is refused once.
