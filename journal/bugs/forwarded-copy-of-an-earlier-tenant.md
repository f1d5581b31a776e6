# A copy that a node of version 2 forwarded called a retained tenant expired

**Found by** a model tester of the history's fixes. In a cluster with `f51facf`, 8 of 24 copies of an earlier tenant by an operator got a
`snapshot_expired` that was not retryable.

**Cause.** That release forwards a request without `is_operator`, so the upgraded node hid the earlier tenants. Only purges were checked for this.
By the code, the history of a deleted source was hidden in the same way.

**Fix.** Below write version 3, such a copy with a `position` or `time` is refused with `unavailable` if its source has earlier tenants, or is deleted and
has a history. Upgraded nodes forward `is_operator` with every copy.

**Test.** `past_copy_from_a_node_of_version_2_is_refused_only_for_a_reused_or_deleted_source` got `snapshot_expired` before the fix.

**Cost.** One manifest read for each such copy. Until the upgrade ends, these copies succeed only through an upgraded node, also if they select a state of
the present tenant. Below write version 3, a tenant's own copy that `4e462dd` forwards is refused too, because it has the same message.
