# `verify` called the target of a refused copy unfinished

**Found by** a model tester of the fixes to backups. After a refused `copy`, `verify` of the intact database printed `UNFINISHED` for the new name and exited 1.

**Cause.** A copy reserves its target with a tombstone at position 0 and epoch 0, which [marks an unfinished tenant](lost-catalog-drops-last-copy.md) in a backup. `verify` applied that rule to every prefix.

**Fix.** It applies only where `backup.json` or the catalog exists.

**Cost.** Up to two GETs for each such tombstone.

**Test.** `reserved_name_in_a_database_is_not_unfinished`. The tester's script showed the bug before the fix.
