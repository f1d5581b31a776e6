# A restore with another `--position` counted as a repetition

**Found by** a model tester of the operator's tools, by reading. A restore of the held copy was killed after its last manifest write. A command for the newest copy then exited 0 and changed nothing.

**Cause.** The command's hash lacked `--position`.

**Fix.** It has it, so the second command is step 1 of a replacement.

**Test.** `killed_restore_of_one_copy_does_not_count_for_another` failed before the fix.
