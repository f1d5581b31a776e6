# A refused `--as` advised a purge without verifying its copy

**Found by** a model tester of the operator's tools. The operator purged the tenant with that name, and the restore then failed for a lost run.

**Cause.** That refusal returned before the verification.

**Fix.** The first fix verified the copy. A model tester of that fix then ran a backup after the advised purge, and the repeated command gave none of 20 rows, since `--as` holds no position.
It would also have to hold the copy of the purged name. So that refusal now advises only another name, which needs no purge.

**Test.** `refused_new_name_advises_no_purge`. The tester's script failed before the fix.
