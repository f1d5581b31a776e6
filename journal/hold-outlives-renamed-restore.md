# A hold outlived a restore under a new name

**Found by** a model tester of the fixes to backups. A refused `restore --tenant` was repeated with `--as`, and the tenant was purged within 24 hours.
Backups kept its data until then, and exited 1. After a restore with `--at` they exited 0. It was a regression of [holds](backup-between-purge-and-restore.md).

**Cause.** `restore_database` removed only the hold of its own command, whose hash includes `new_name`.

**Fix.** A command that fails records the failed names in its hold. A restore removes its names from each such hold that has selected the same state, or any state if it
replaces the tenant, and a hold without names ends. Releasing every hold of the name was rejected: it would let the generation of a running restore expire, and `--at … --as` for a
comparison would end the hold of step 1. A killed command records no names, so its hold stays until it is repeated or expires.

**The rerun of a finished restore** is refused and stores a hold too. That has to stay. The same command on the same objects is step 1 of a second replacement, after another bad commit or after
damage, which needs no commit. Without the hold, its purge would erase the only copy. The hold stops no backup of the live tenant, and the refusal now says how to end it.

**Cost.** One more PUT for a refused restore.

**Tests.** `restore_under_a_new_name_releases_the_hold_of_its_refusal` failed before the fix; `refusal_holds_its_generation_until_all_of_its_tenants_are_restored`,
`restore_of_another_state_under_a_new_name_keeps_the_hold`, `refused_rerun_of_a_finished_restore_holds_the_copy_and_names_its_release`.
