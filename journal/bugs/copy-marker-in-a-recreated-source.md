# A copy succeeded although `resolve` had aborted it

**Found by** a model tester who had not written the code, by reading. It was reproduced in the simulation: the source is deleted and created again while the copy runs.

**Cause.** The copy ends by appending a marker to its source, which fails if `resolve` came first. The marker went to whichever tenant had the name, and a new one does not know the old request ids.

**Fix.** The marker names the incarnation that was copied. Such a copy now gets `tenant_not_found`, as it did already if the source stayed deleted.

**Test.** `copy_that_resolve_has_aborted_fails_although_its_source_is_recreated`.
