# A restore selected or dropped a held copy wrongly

**Found by** a model tester of the fixes to backups. All are regressions or gaps of [held copies](backup-overwrites-held-copy.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `--as` from a second backup of the database took over the hold on the first, whose copy was then erased | Each command stored its position | Only a replacement does. `--as` from a backup without the held copy warns, and selects the newest | `restore_from_a_second_backup_under_a_new_name_keeps_the_hold` |
| After a refused `--as`, a later restore gave that old copy | The same | The same | `refused_new_name_or_damaged_copy_hides_no_later_backup` |
| A copy that the refusal had found damaged hid the intact one of the next backup | Its position stayed | The refusal removes it | The same |
| With a damaged `backup.json`, the restore ignored the held copy | The backup counted as another database's | It counts as this database's | `held_copy_is_selected_although_the_record_is_damaged` |

The tester's scripts showed each before the fix.

**Cost.** As before held copies, the repetition of a killed `--as` gives the newest copy. `verify` still reads no held copy; the refusal and the restore do.
