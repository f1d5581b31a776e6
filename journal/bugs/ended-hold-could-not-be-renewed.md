# The copy of an ended hold could not be held again

**Found by** a model tester of the fixes to backups. Step 1 with `--position` called that intact copy unreadable, and the next backup deleted it.

**Cause.** A regression: the [second read of the manifest](hold-raced-with-a-backup.md) accepted only the newest copy.

**Fix.** It applies only if the newest copy was selected.

A run that read the holds while there was none may still delete that copy, so step 1 [advises no purge](purge-advised-without-a-reliable-hold.md) for it.

**Test.** `copy_of_an_ended_hold_can_be_held_again`. The tester's script failed before the fix.
