# The copy of an ended hold could not be held again

**Found by** a model tester of the fixes to backups. Step 1 with `--position` called that intact copy unreadable, and the next backup deleted it.

**Cause.** A regression: the [second read of the manifest](hold-raced-with-a-backup.md) accepted only the newest copy.

**Fix.** It applies only if the newest copy was selected.

**Still open.** A run that read the holds while there was none may still delete that copy. No fix was tried.
`renewed_hold_advises_no_purge_while_a_backup_deletes_its_copy` is an expected failure.

**Test.** `copy_of_an_ended_hold_can_be_held_again`. The tester's script failed before the fix.
