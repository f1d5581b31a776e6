# A hold outlives a restore under a new name (open)

**Found by** a model tester of the fixes to backups. A refused `restore --tenant` is repeated with `--as`, and the tenant is purged within 24 hours.
Backups keep its data until then, and exit 1. After a restore with `--at` they exit 0. It is a regression of [holds](backup-between-purge-and-restore.md).

**Cause.** The hold of the refusal stays, because the replacement may still follow.

**Not fixed.** One attempt let `--as` end that hold. An operator who inspects the copy with `--as` before the purge sends the same requests, and then [lost the only copy](holds-cannot-know-the-intent.md), so it was undone.
What remains of it: a failed command records its names in its hold. A replacement ends all such holds of its name, and `--as` those of a failed `--as` of the same generation.

**The rerun of a finished restore** is refused and stores a hold too. That has to stay. The same command on the same objects is step 1 of a second replacement, after another bad commit or after
damage, which needs no commit. Without the hold, its purge would erase the only copy. The hold stops no backup of the live tenant, and the refusal says how to end it.

**Cost.** One more PUT for a refused restore.

**Tests.** `restore_under_a_new_name_releases_the_hold_of_its_refusal` is an expected failure. `restore_under_an_unused_name_releases_the_hold_of_a_refused_new_name`,
`restore_of_another_state_under_a_new_name_keeps_the_hold`, `refused_rerun_of_a_finished_restore_holds_the_copy_and_names_its_release`.
