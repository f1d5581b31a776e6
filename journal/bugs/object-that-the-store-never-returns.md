# An object that the store never returns stops its stream

**Found by** a model tester of the core, who changed one byte on MinIO's drive. MinIO's own checksum sees that first, and it answers every GET with 503, as for throttling.

**Symptom.** With such a pack, which should affect no tenant, no tenant of the stream opened again. With such a manifest, the list of tenants fails.

**Cause.** Only content that fails Lantern's checksum counted as damage, and a 503 is retried.

**Fix, for packs.** A pack that fails for the whole retry timeout, while its last segment is readable, counts as damaged, and its segments are read. A first attempt changed only the
reader of fragments, but the search for the stream's end reads pack headers too.

**Test.** `pack_that_the_store_never_returns_changes_no_record` failed before the fix.

**Cost.** One more GET after a failed read of a pack. Each read of such a pack still takes the retry timeout of 30 s, so the takeover misses its bound: in the tester's script, the first tenant's scan gave up and the second's succeeded.

**Still open** for all other objects. Their content has no substitute, and S3 can throttle one key for as long, so calling it `corruption` would be a false report that invites a purge.
An end record is evidence, which an error must not replace. `verify` and the nodes' errors name the key, and the runbook says how to turn it into ordinary damage.
`tenants_are_listed_while_the_store_never_returns_a_manifest` is an expected failure.

No exact list exists in that case. A live tenant and one that has just been deleted can differ only in that manifest, so listing the name is wrong for one, and omitting it for the other.
A damaged manifest is listed because the damage is a fact, which its requests report; a 503 may be throttling. A reply field for undecided names would be ignored by existing clients, which would take the list for complete.
