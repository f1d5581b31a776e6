# One object that the store never returned failed the list of tenants

MinIO answers 503 for an object whose own checksum fails. One such manifest failed every listing of its page, and stopped `verify`. A pack delayed a takeover by 30 s for each read.

**Fix.** A store throttles by key range, so an object counts as unreadable after twelve failed reads, between which the reads of the next key succeed. The list then names the tenant, `verify` reports a manifest,
a run or a pack as damaged, and a takeover reads the pack's segments.

**Rejected.** Returning such an object as empty from every read would have made all decoders report damage. But an empty object has a meaning for some keys, and a conditional write reads its key
to learn its outcome. Reporting `corruption` to clients was rejected too: that error permits the erasure of a tenant, and the evidence is only statistical.

**Tests.** `tenants_are_listed_while_the_store_never_returns_a_manifest`, `tools_name_the_manifest_or_run_that_the_store_never_returns` and `throttled_manifest_is_not_taken_for_an_unreadable_one`.
