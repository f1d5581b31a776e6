# A lost `cluster/id` stopped the other nodes later

**Found by** a model tester of the core.

**Symptom.** The bucket lost `cluster/id`, and one node was restarted. Each other node then stopped for good at its next eviction.

**Cause.** The restarted node stored a new id. An evicted node compares ids, and took the database for another one.

**Fix.** A member list that names a process which the node has known as a member belongs to its database, whatever the id is. Running nodes do not store a missing id again: that would race with an operator who empties the prefix.

**Test.** `evicted_node_rejoins_after_a_lost_database_id_was_replaced`.

**Cost.** None. The next backup still needs `--adopt`, and says so.
