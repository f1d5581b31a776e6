# A restore from a second backup ended the hold on the first

**Found by** a model tester of the operator's tools. After step 1, the same command failed on another backup of the database. The next run deleted the held copy.

**Cause.** Each name had one held position, and each command overwrote it. So did a refused `--position`.

**Fix.** A name has a set of held positions, to which commands only add. It ends with the last hold or unfinished restore of the name.

**Cost.** The first copy stays until the later hold ends.

**Test.** `selection_of_a_second_copy_keeps_the_first` failed before the fix.
