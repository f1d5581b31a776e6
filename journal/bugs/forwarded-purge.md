# A purge through an old node kept the name's earlier tenant

**Found by** a model tester who followed up leads. In a mixed cluster, an operator's purge that `f51facf` forwarded returned 200, and the
earlier tenant of the name could still be copied.

**Cause.** The old message does not say whether an operator has sent the request, and the owner assumed that none had.

**Fix.** Nodes now forward every purge in the message that says so. Below write version 3, a purge in the old message is refused with
`unavailable` if the name has an earlier tenant. Assuming an operator would let a tenant's own `admin` erase that one.

**Test.** `purge_from_a_node_of_version_2_is_refused_only_for_a_reused_name` failed before the fix.

**Cost.** Below write version 3, such a purge reads the manifest once more, and for a reused name it must be sent to an upgraded node.
