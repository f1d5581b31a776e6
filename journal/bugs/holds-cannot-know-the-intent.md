# Two fixes of holds guessed the operator's intent, and lost data

**Found by** a model tester of the fixes to backups. Each case sends the same requests as one that needs the opposite result.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Step 1, `--as` to inspect the copy, its deletion, the purge and a backup erased the only copy | `--as` [ended the hold](hold-outlives-renamed-restore.md) | That was undone, since a late erasure is milder | `hold_outlasts_an_inspection_of_its_copy` |
| After an abandoned refusal, a restore in the evening gave the morning's copy, and the next backup replaced the newest | It always selected the [held copy](backup-overwrites-held-copy.md), with a warning | If the two differ, the tenant fails and stays held until `--position` chooses | `restore_after_an_abandoned_refusal_needs_a_position_and_can_select_the_newest_copy` |

**Cost.** A new option, and one more command if a backup has copied the live tenant during the hold.

**Changed tests.** `held_copy_keeps_the_rows_that_the_live_tenant_has_lost` and the others that restore a held copy now require that failure first, and then the same rows with `--position`.
