# Tenants that answered were listed as unavailable

**Found by** a model tester of the console.

**Symptom.** After a paused node had resumed, the status listed its former tenants, which their successors served.

**Cause.** The node reported every tenant that it had abandoned, until its first retry found the new owner.

**Fix.** An abandoned tenant is retried as before, but reported only once an attempt to open it has failed.

**Test.** `tenants_that_successors_serve_are_not_unavailable_after_a_pause`.

**Cost.** A tenant that is really unavailable is listed one attempt later.
