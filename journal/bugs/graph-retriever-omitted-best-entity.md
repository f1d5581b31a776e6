# The graph retriever omitted the best entity

**Found** by a model tester who had not written the code. It returned 30 triplets of an entity with similarity 0.1, and none of the one with similarity 1.

**Cause.** `get_rel_map` filled `limit` in id order, with outgoing edges first.

**Fix.** It fills `limit` in the order of `graph_nodes`. One request reads the edges of all nodes. If they exceed a page, it reads each half of the nodes in turn.

**Test.** `test_relation_map_prefers_the_first_nodes` failed before the fix.

**Cost.** A node with more than a page of edges takes one more request for each halving.
