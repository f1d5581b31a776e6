# A steady load keeps its plan

## Problem

At full size, a steady load changed 14 roles a second, and warming downloaded 909 MB/s, nine times the committed data. One machine did not show that, and neither did the
planner's model, whose noise was independent for each tenant and so cancelled out on every node.

`planner/tests/steady_load.rs` adds what the real machines had: a speed for each node that is drawn again every 40 s within 20%, a calibration that sees only part of that,
merges that take a core for 20 s at a time, half a core of overhead, and tenant sizes that rise and fall by 26%. It has 15 nodes, three zones, 3,000 Zipf tenants and 34 cores of load.
The old planner changed 6 roles a second in it, for 350 MB/s, and with the same order of reasons as at full size.

A node cannot refuse to be slow for a minute, but a move needs several seconds and then lasts. So the floor is no change at all, unless a node is saturated.

## Steps

Each row adds to the one above. The figures cover minutes 10 to 30 of the model, on caches with a mean fill of 76%, 84% and 95%, with one seed each.

| Planner | Changes in 20 minutes | MB/s |
|---|---|---|
| Release 0.3.0, three seeds at 76% | 6,701 to 7,419 | 350 to 366 |
| Averages over minutes, and no CPU time in the choice of standbys. A node is overloaded above 95% | 1,728; 1,534; 3,376 | 110; 123; 244 |
| An overloaded node sheds only 8 points at a time | 618; 324; 842 | 30; 16; 26 |
| The target must be less busy by the factor 1.6 that noise can explain, unless the saturation has lasted 40 s | 25; 123; 113 | 1.4; 2.7; 2.5 |
| The heaviest small tenants move first, and the lightest not at all | 33; 79; 91 | 1.7; 2.6; 3.2 |
| **As built**, with a minimum step and no reserve. Twelve other runs | 3 to 132, mean 38 | 0.5 to 11.5, mean 4.0 |

That is 1.9 changes a minute, which misses the aim of one. The model's nodes really saturate: a node at 60% of its cores does so in a slow period with a merge, and the mean is 56%.
The remaining changes come in bursts that relieve such a node. With 27 cores of load, nine runs of nearly the same planner had 0 to 68 changes, and 0.7 a minute on average.

## Decisions

- **Average the tenants and the capacities, not the utilizations.** A move then shows in the averages at once. The node had the same fault: its idle time lagged 15 s behind a move, so a source
  looked saturated after it had been relieved. It now adds used and idle time before it averages them.
- **A backlog is reported, not inferred.** An average over 15 s needs 45 s to show a saturation. The node reports that its CPU queue has not been empty for 3 s.
- **Waiting is the evidence.** A saturation that has lasted 40 s will probably last longer, so it then justifies a move to a node that is only 15% less busy.
- **A standby changes for three reasons**, none of which depends on CPU time. Its price had a step at a fill of 87%, which every cleaning crossed.
- **The standby of a tenant with readers reserves no CPU time.** One node summed the reserves for several owners, planned 112% while it used 72%, and pushed its tenants onto nodes that then saturated.
- **The plan remembers the roles of a lost host.** Memory in the planner would not do: the planner is chosen by hash, so it is often the host that returns. A report of each disk's contents would
  also cover older data, but needs a scan of the cache and cannot restore a set of cache homes.
- **Only nodes beyond a threshold look at their tenants**, and try eight targets. A standby is priced on eight successors. Each node indexes the plan by host, so its periodic work covers only its own roles.
  It still copies and indexes the whole plan when that changes.

## The surge test's failing seed

Three objects of 5 to 12 MB hashed to one cache home of 18 MB. The planner assumed equal shares, and saw a fill of 91% where 160% was needed.

| Attempt | Failed queries of 1,600, with a limit of 16 |
|---|---|
| Before | 64 |
| The owner reports each home's real share, so small tenants leave that node | 103: the shares alone exceed the cache |
| An overfull home also loses the role | 24: the new hash overfilled another home, and the homes flapped, for 957 MB of downloads |
| **The planner chooses the home of each object above 3% of a cache**, and the two attempts above are removed | 0 |

Stripes within an object would make all shares even, but a restarted cache reuses a file only up to its first hole.

## Wrong guesses

- Averages were expected to be most of the gain. They removed three quarters of the changes, and the rest was a cycle: an overload filled a cache, and the full cache sent tenants back.
- The first averages were absolute, in cores times their speed. When all simulated cores became slower at once, a hot tenant looked tiny and got no readers. They are now relative to the mean node of each round.
- A minimum weight of half the node's mean tenant, for every move, left a slow node at 88%. It now applies only to a short overload.

## Balance is no gain while cores are idle

[At full size](customer-on-0.4.md), 0.4 used 21 of 60 cores, and still moved a tenant every second, nearly all for `cpu_imbalance`. One node gave up all its small tenants while it used
0.7 cores, and got others back four minutes later. The status showed why: the cores that a node counts as available ranged from 1.0 to 3.7 of 4, because stolen time and the network take the rest.
A drop by more than the factor 1.6 restarted the node's average, so it looked much busier than the others at once. When it recovered, it was below 72% of the mean, and was filled like a new node.

The model had only brief noise and a mean utilization of 56%. Its new case has a third of the cores in use, and takes 1.5 cores from a node for four minutes at a time, with a probability of 10%.
That reproduced the churn, with the same order of reasons. Each row adds to the one above, and has the changes a minute as the mean of four to eight seeds.

| Planner | Light load, contended machines | The earlier cases, at 56% |
|---|---|---|
| Before | 85 | 1.6 |
| Balance starts only above 62%, or for a node below 40% of the mean. Lost cores never restart an average. Tenants that keep their standby move first | 7.5 | 1.4 |
| An overload without a backlog needs more demand, and not only fewer idle cores | 4.7 | 1.0 |
| A large index leaves its standby at a fill of 100% instead of 92%. **Not kept**: it gains nothing, and two tests of cache space fail | 4.5 | 1.0 |

I expected that most changes of standbys followed moves, and so made moves prefer the tenants that keep theirs. A count by cause then showed that four fifths were large indexes, which the
cleaning of other tenants pushed across the gap between 82% and 92%. What remains are nodes that the model really saturates.

## A successor sheds its light tenants too

In the same run, the second largest tenant's only reader took it over, refused 150 queries a second for 40 s, and gave up only five of its 219 tenants. A short overload moves only tenants above half of the
node's mean load for each tenant. The large tenant raised that mean above all the others. A backlog on a node that serves an absent host's tenants is no noise, so it now counts as lasting at once.

That alone moved nothing in the test of it. The planner also divided the tenant's CPU time between an owner and a reader, and charged the successor for one of them, although it was now both. So the node never looked
overloaded. A successor is now charged its share among the readers that are left.
