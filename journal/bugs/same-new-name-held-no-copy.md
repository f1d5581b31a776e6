# `--tenant lab --as lab` held no copy

**Found by** a model tester of the operator's tools. Step 1 advised the purge, a backup ran, and step 3 exited 0 with none of 20 rows.

**Cause.** The advice compared the two names, while the hold tested for `--as`.

**Fix.** A new name that equals the old one is dropped at the start.

**Test.** `copy_is_held_if_the_new_name_is_the_old_one` failed before the fix.
