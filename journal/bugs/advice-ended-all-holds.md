# The advice to end one hold ended all of them

**Found by** a model tester of the operator's tools. Two tenants were purged for their replacement. A repeated step 3 of the first advised deleting `cluster/restores`, and the next backup erased the only copy of the second.

**Cause.** Three messages and the manual described that deletion as ending one hold.

**Fix.** The messages share one rule: if the object has a hold for anything else, they name one, and advise against the deletion. An option that ends one hold would be a new feature, and a hold expires anyway.

**Cost.** One GET for each refused tenant.

**Test.** `deletion_of_the_holds_is_advised_only_if_no_other_tenant_has_one`. The tester's script failed before the fix.
