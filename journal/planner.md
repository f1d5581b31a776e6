# One planner

**Problem.** Four mechanisms placed tenants: rebalancing by load, spreading after a takeover, cache placement and successor
nomination. Each ran on every node, with thresholds of its own, and they were kept from fighting by pauses of 20, 30, 120 and 300 s.
Load was a formula (a commit is 1, a query 4), although a query of the largest tenant costs several times that of a small one, and all
machines counted as equal. Standbys, readers and cache homes would have been three more mechanisms.

## Who plans

| Option | Verdict |
|---|---|
| Each owner plans its own tenants from its peers' totals, as in 0.1 | All owners pick the same empty node at once, so targets had to decline, count announced tenants and limit downloads. Every owner would also have to tell every node its standbys |
| Every node computes the same plan from gossiped reports | Reports arrive at different times, so the plans differ, and each node needs all tenants' figures |
| Rendezvous hashing for every role | Needs no messages, but cannot see that one tenant is 12% of the load |
| One node, chosen by hash, collects reports and sends out the changes | **Built.** The plan is its own state: the next planning node continues from its copy. Nothing waits for it, since takeovers and drains use the last plan or a hash |

## Prices instead of rules

A node's cost is half the square of its CPU utilization, plus a steeper square of its cache fill above 85%. The derivative is a price. A move
must lower the sum by 0.12 for each unit of CPU that it shifts, so with constant loads the moves end. What used to be rules follows from that:

| 0.1's rule | Now |
|---|---|
| Balance only above 1,500 commits/s a core | The tolerance is 12 points of utilization, which a light load cannot exceed |
| Fill a node from below 25% to 70% of the mean | A cluster below 40% utilization is planned as if it were at 40%, each tenant getting an equal part of the difference |
| An overloaded node sheds, and is no target for 5 minutes | Its measured utilization is high, and starved I/O threads lower its capacity |
| Shed above 92% of the cache, accept up to 89% | The price of cache space |

A tenant's CPU time is measured on its present node. A large tenant would look cheap on a fast node, move to a slow one, look expensive and
move back. So each node also times a fixed computation, and the planner converts CPU time into work. That oscillation was found by reasoning, and
not reproduced.

## Results on a model

The tests run the planner against 3,000 Zipf tenants with 40 million rows (1.2 KB of index and 4 KB of payload each) and 27 cores of load,
placed by hash on 15 nodes of 4 cores and 23 GiB. The model finishes each move within its round, and lets readers and cache homes work as planned.

| Case | Rounds | Moves | Highest CPU | Fullest cache |
|---|---|---|---|---|
| From placement by hash | 12 | 421 | 57% | 86% |
| Then the largest tenant's node fails | 7 | 111 | 61% | 87% |
| From placement by hash, one node at 0.3 of the speed | 33 | 715 | 59% | 86% |
| Then a 16th node, which ends at 34% | 13 | 202 | 49% | 85% |
| Four times the payload | 20 | 263 | 63% | 1.1 times the mean |
| A twentieth of the load, equal tenant counts | 1 | 0 | 5% | |

Noise moves tenants off the nodes that had stopped just inside the tolerance, and then has less and less effect. With every tenant's CPU time off by
up to 10% in each round, there were 126 moves in the first 30 rounds and 2 in the next 30. At 25%, which for the largest tenants is about the whole
tolerance, there were 397 and 35, and then 0.65 a round for 600 rounds: it does not end. Write CPU is therefore averaged over 60 s, to span a merge.

## What failed

| Attempt | Result | Change |
|---|---|---|
| Move the largest tenants first | 145 moves instead of about 430. But under a light load a new node got seven times the mean real load, which would overload it at the next peak | Order by the hash of the name. The delayed requests depend on the load that moves, not on the number of moves |
| Revise standbys largest first | A new node's cache was 86% full of large indexes before owners arrived, and its CPU stayed at 24% | Only new roles are assigned largest first |
| A cache price four times as steep as the CPU's, which cache homes ignored | A slow node attracted roles that need no CPU, and ended 95% full | Ten times, and cache homes pay it too. Not measured apart |
| Average the speed of a core, with each sample clamped to twice the average against preemptions | The average could fall only 1.7% a second. On simulated nodes, one of three being eight times slower, 3 of 14 moves came after 100 s | The median of 31 samples. The slow node goes from 19 tenants to 3 in 16 moves, all within 100 s |

## Not measured

No cluster of separate machines has run this. Tenants are charged for their tasks and for the commits that I/O threads parse, but not for HTTP, forwarding
or the kernel, so utilizations are too low by an unknown factor. The speed of a core is that of one hash loop, which says nothing about SIMD or memory.
