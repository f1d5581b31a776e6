# A resumed node of 0.1 gets no eviction notice (open)

**Found by** a model tester of the core. A node of 0.1 was paused and evicted before the upgrade, and resumed after it. It passed `/readyz` and answered 23 of 30 requests with `corruption`. Nothing was lost.

**Cause.** It cannot read the new member list or manifests. New nodes store a readable list when they notice such a node, but they probe only the members of the last old list.
That list has only the ids of earlier evictions, no URLs. The old node's own probes arrive only if a new node has a former peer's URL.

**Not fixed.** The old binary cannot change, and the list does not have its URL. Storing the old format periodically, without evidence of such a node, was not tried.

**Test.** `node_of_version_1_that_was_evicted_before_the_upgrade_gets_a_notice` is an expected failure. It imitates the old node's messages, and first passes with a new node at the former peer's URL.
