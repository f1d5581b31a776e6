# A node without outbound connections stayed ready, or evicted the others

**Found by** a model tester of takeovers.

**Symptom.** It answered 503 for the other nodes' tenants while it passed `/readyz`. In a cluster of three, it evicted the two healthy nodes.

**Cause.** Only the suspicions of others were votes against a node, and the others reached it. It took the absence of its own eviction as proof that no majority existed.

**Fix.** A link that is broken in either direction is a vote. The node is evicted, and rejoins only with a majority in both directions, as before.

**Failed attempt.** The first version counted a node's own suspicions at once. `majority_that_pauses_after_congestion_is_replaced_well_within_10_seconds` then failed, probably because the resumed nodes read the survivor's old probes, in which it suspected all of them. They now count after 2 s in which the node answers, and that test passes unchanged.

**Test.** `node_without_outbound_connections_serves_every_tenant_or_is_unready`, `node_without_outbound_connections_evicts_no_healthy_node`.

**Cost.** None.
