# A future `--at` selected another generation in step 3

**Found by** a model tester of the operator's tools. A scheduled backup ran between steps 1 and 3 of a replacement. Step 3 exited 0 with none of the 20 rows that step 1 had verified.

**Cause.** `--at` selects the last run that has ended by then, which changes until that time has passed.

**Fix.** With such a time, step 1 advises no purge, and names the time of the generation. Refusing every future time was rejected: into an unused name, it gives the last complete run, and nothing depends on a repetition.

**Test.** `future_time_is_replaced_by_that_of_its_generation_before_a_purge`. The tester's script failed before the fix.
