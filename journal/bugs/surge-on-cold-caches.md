# A surge moved tenants between cold caches, and added readers late

**Found by** a model reviewer, who restored a loosened test of the planner. It multiplies the largest tenant's queries by six, on caches that are nearly full and 5% cold.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 552 moves on cold caches | An overloaded node needs no download budget, and a target could have 8% of its cache to download | No tenant moves to a node whose queries lack over 2% of a cache | `query_surge_changes_nothing_while_the_caches_are_cold` |
| Three nodes needed 121% of their CPU, and got no reader for 90 s | A tenant with cache homes waits that long, in case the surge ends | It does not wait if its queries alone take over 80% of each reader, which no move can change | `query_surge_adds_readers_as_soon_as_the_caches_are_warm` |
| Readers filled the caches to 82.7% | They had the limit of a single cache, 87%, although the planner regards a mean of 82% as full | Readers beyond the second stop at 82% | `added_readers_keep_the_mean_cache_fill_within_82_percent` |

The first two readers keep the limit of 87%. Otherwise a busy tenant of any size would get none between the two limits.

**Cost.** After a takeover, an overloaded node sheds tenants only once a target has warmed. A short surge that saturates a large tenant's readers now adds some, which stay for up to 36 hours.
All figures are from the planner's model.
