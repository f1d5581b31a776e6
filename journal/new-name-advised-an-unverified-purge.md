# A refused `--as` advised a purge without verifying its copy

**Found by** a model tester of the operator's tools. The operator purged the tenant with that name, and the restore then failed for a lost run.

**Cause.** That refusal returned before the verification.

**Fix.** Both refusals share it.

**Test.** `refused_new_name_advises_no_purge_for_a_damaged_copy`. The tester's script failed before the fix.
