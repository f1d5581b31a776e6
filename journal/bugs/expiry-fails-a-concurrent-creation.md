# The expiry of a deleted tenant fails a concurrent creation (open)

**Found by** simulation seed 8100595, which also fails on `1367287`. A `PUT` of a deleted name got `tenant_not_found`, "deleted since the lookup", although nobody had created or deleted it since.

**Cause.** A due reminder rewrites the tombstone with the next epoch, which fences an unfinished copy or undelete. The creation had named that epoch as its incarnation, so it now looks like a late copy. Nothing is lost.

**No fix was built.** If the creation took a later incarnation, its own retries would no longer match the tenant. A tombstone also does not record whether an epoch was used by a tenant or by an expiry,
so accepting an older one could let a late copy undo a deletion. Both are worse than an error that a new call avoids.

**Test.** `creation_succeeds_if_the_deleted_tenant_expires_after_its_lookup` is an expected failure.

On `942bb28`, 5 of 6,000 new seeds failed with that message after the erasure of a damaged tenant. The trace of one, 9100306, shows the same race.
