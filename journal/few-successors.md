# A failed node has eight successors, and one node seals its stream

## Problem

Every survivor sealed and read every failed stream, at about 58 GETs for each pair. The loss of a zone therefore exhausted the bucket's read limit,
and the survivors' PUTs of one end record delayed each other.

## Decision

- A node's successors are its four neighbours on each side of a ring of hosts, in other zones. Rendezvous hashing would not be mutual, so a move to the standby would need a new standby.
  The ring is exactly mutual only without zones.
  The planner keeps standbys among the successors, except for tenants with readers, whose index is too large to move for that.
- The stream's home searches for the end, and the successors ask it by a message. They search too after 1 s. The first plan was to poll the sealed end record, but
  that is written beside the verification and so does not show that it passed. Writing it afterwards would add a round trip to every takeover.
- The message carries the successor's lower bound of the end. The first version only compared the reply with that bound, and by then the home had created a seal in the slot of the lost segment.
- The member list keeps the zones of evicted nodes. Without them, the eviction changed a failed node's successors half a second into the takeover.
- A sealer polls the end record beside its own PUT.
- The view counts votes in one pass over the reports.

## Measurements

Ten of 30 nodes were killed, with 300 tenants, 30 commits a second and a limit of 1,100 reads a second, on four nearly saturated cores. The builds alternated.
The four changes were measured only together.

| | GETs in 15 s | Throttled requests | Slowest commit |
|---|---|---|---|
| Before | 56,571; 60,484; 53,262 | 43,845; 46,775; 41,012 | 11.7; 12.7; 11.4 s |
| After | 5,853; 6,003; 6,015 | 77; 284; 79 | 2.2; 1.7; 2.7 s |

With one write a second to a key, six takeovers among 15 nodes took 3.3 to 4.5 s. An earlier measurement of release 0.3.0 gave 4.5 to 9.5 s.

Among 15 nodes, a successor now gets an eighth of a failed node's load instead of a fourteenth, and more moves need a new standby. Neither cost has been measured at the peak.

## Test changes

`failed_node_leaves_its_tenants_to_all_others` and `plan_for_60_nodes_omits_idle_tenants_and_gives_each_standby_of_an_owner_its_own_node` required standbys on all other nodes.
`failed_node_leaves_its_tenants_to_eight_successors` and `plan_for_60_nodes_omits_idle_tenants_and_gives_each_owner_eight_standby_nodes` require exactly eight for the tenants without readers.
`indexes_of_standbys_fit_the_caches_after_a_failure` shares the first one's check. The limits on capacity and moves are unchanged.
