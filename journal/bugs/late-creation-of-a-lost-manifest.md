# A late creation replaced a lost manifest on a strict store

**Found by** a model developer of the [version records](recreated-manifests.md). The bucket lost a manifest, a delayed copy of its first PUT landed, and the tenant was served without its rows.

**Cause.** `If-None-Match` holds for a lost key on every store, and only stores that ignore `If-Match` had version records.

**Fix.** On the other stores, nodes keep the record for the counters 1 and 2. Only a creation can land there, and it has the counter 1. A record of every
version was rejected: it would add three requests to each checkpoint and takeover, and detect nothing more.

The record also shows that a name exists before it has a run. A model tester of the operator's tools had removed such a tenant's manifest, and `verify` and `backup` exited 0 without it.

**Cost.** A GET and a PUT in the background after a name's creation, and in sequence after its next manifest write. Until then, one more GET for each read of the manifest.
A first version also made the creation wait, which changed the outcome of its race with a copy in two tests.

**Tests.** `late_creation_on_a_strict_store_is_damage` failed before the fix. The set-up `write_database` asserted that a strict store has no record, which was the bug.
It now deletes that record, and `strict_store_gets_no_version_record_after_the_first_checkpoint` bounds the cost.
`damage_to_any_object_is_named_and_never_changes_an_answer` now meets version records, whose damage must affect no tenant.
`moved_and_drained_tenants_miss_no_block` required every standby at fixed instants during rebalancing, and now sampled two tenants between their move and the next planning round.
A trace showed that each move to a standby has that gap. Such a tenant must now have its standby 2 s later; the limit of zero misses is unchanged.
