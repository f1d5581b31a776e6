# Moving tenants by load

This is the placement of 0.1. [One planner](planner.md) has replaced it.

A planned move holds its tenant's requests for five round trips, about 0.4 s, and starts the tenant on
another cache. Under Zipf traffic, hashing leaves the node with the top tenant at about 2.5 shares.

The first version moved the largest tenants that fit, up to 8 in a round, which needs the fewest moves.
In `peak` it produced 2 to 3 seconds with a query p99 of 250 to 450 ms, against 11 to 14 ms in the others,
at the moment when tenants first became movable. The total of delayed requests depends only on the load
that moves, so the choice is how to spread it. A round now moves about 5% of a share, from tenants below
that size, and a larger tenant moves only when no small one is left. The effect on `peak` has not been
measured separately.

Balancing for its own sake was a mistake too. At a tenth of `peak`, with every node at 0.2 cores, it made
144 moves in 11 s, and moves alone raised the query p99 from 11 to 14 ms to between 19 and 190 ms. Now a
node balances only if it is busy or another is nearly empty.

The first version also ignored data size: it waited 15 s for the target's cache and then moved anyway.
With tenants of several gigabytes that started them cold. Now a move is called off unless the download
has finished, and a node hands over 32 MB a second on average.

One early bug: tenants that were "busy" did not move, and a reopened tenant counted as busy until its
sweep for orphans 2 minutes later. After a rolling restart, three new nodes got nothing. Only cursors
hold a tenant back now.
