# The planner ignored the size of standbys' indexes

**Found by** a model reviewer, who restored a narrowed check of the planner's tests.

**Symptom.** With a mean fill of 71%, one cache was planned at 107%, at 115% after a failure, and at 99% with a slow node. Warming leaves such indexes out, so their takeover is cold.

**Cause.** A standby was chosen by CPU utilization and by the count of the owner's other standbys.

**Fix.** The model of a node has the indexes of its standbys. A cache that an index would fill beyond 87% has an additional price, in proportion to the index's size, so a
full node gets its share of each owner's tenants in small ones. The present standby pays it only above 90%. If no cache has space, all have the same price and nothing changes.
Owners and readers still ignore these indexes, which never displace what queries read.

**Tests.** `indexes_of_standbys_fit_the_caches`, `…_after_a_failure` and `…_with_a_slow_node`.

**Cost.** More standbys change while a plan converges, within the download budget.

A price that rose linearly from 87 to 92% passed too. It was not kept, because a large index would follow differences of a tenth of a percent.

## No standby during a move

`wait_for_standbys` had been given 2 s more after any move, because `find_standby` returned none between a move to the standby and the next plan. The plan exchanges the two
roles when the move starts, and a takeover in that time goes to the move's target. `find_standby` now names that node, and the helper has its former strictness.
