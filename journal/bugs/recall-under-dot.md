# `dot` missed small clusters

A model tester of queries measured a recall@10 of 0.44 for topics of 10 rows among topics of 400. The same unit vectors passed under `cosine`.

**Cause.** Rows are assigned to lists by distance, but lists were ranked by their product with the query. A cluster without a centroid of its own
is in a mixed list, whose centroid is short and ranked late.

**Fix.** Every second rank goes by the distance from a row with the query's direction and the run's typical norm. A run already stores that norm as
its scale, so old runs need no rewrite. A radius for each list would have needed one, and was not tried.

**Test.** `recall_holds_for_small_clusters_under_dot`.

**Cost.** A `dot` query reads all centroids twice. [The rule on lists](recall-between-groups.md) has times and recalls of both changes together.
