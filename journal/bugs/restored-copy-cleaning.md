# A restored copy kept its source's deleted rows

**Found by** a model tester of the operator's tools. A copy of 40 MiB was backed up before its cleaning. 16 minutes after the restore, its runs
still had a row that the source had deleted.

**Cause.** A pin is the only record that a copy needs cleaning, and the backup and the restore dropped all pins.

**Fix.** Both keep that pin, on the state that they write. The restore's reminder makes a node open the tenant, which then cleans it.
Cleaning every restored tenant would also cover older backups, but would rewrite most of a database after each restore.

**Cost.** The manifest of such a copy has its snapshot twice. A backup that an earlier build wrote during the cleaning has no pin, so
that copy needs a `compact` after its restore.

**Test.** `copy_that_was_backed_up_before_its_cleaning_is_cleaned_after_a_restore` failed before the fix.
