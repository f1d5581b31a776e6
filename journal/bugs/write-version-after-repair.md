# The write version fell when a lost member list was repaired

**Found by** a model tester of the operator's tools. After the documented repair of `cluster/`, the write version was 2 instead of 3, and a node
of format 2 started and answered `corruption` for an intact tenant.

**Cause.** A starting node took an undecodable list for that of an obsolete release, and stored its own lowest version.

**Fix.** A list without a version gets the node's highest, as a missing list already did. A second object with the version was not built: in
`cluster/` it would be lost with the list, and existing databases would need this rule anyway.

**Cost.** If the list is damaged during a rolling upgrade and a new node is the first to write it, the upgrade can no longer be rolled back, and
the remaining old nodes stop serving. A node of an earlier release that starts first still stores its own version.

**Test.** `write_version_does_not_fall_when_a_lost_member_list_is_repaired` failed before the fix.
