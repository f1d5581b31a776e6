# One budget of cold bytes, and a plan that ignores starvation

## Problem

At full size the planner moved 42 tenants a minute with no injected fault, on hosts that lost 9% of their cores to the hypervisor. Under `contended` it moved 1,100 to 1,500, 5 to 9% of the queries failed,
and the bucket stayed at its read limit for minutes. [The planner's model](steady-plan.md) had predicted 1 to 5 changes a minute. No log of those runs has the reasons, so the cause below comes from the code and from a new model.

The earlier model gave a node a backlog only when it had no idle time. A real node also reported one after 3 s of timers that were 5 ms late, and reported it as *lagging checkpoints*. That started a cycle:

1. The node gave up half of its load in each round, light tenants included, with no budget and to cold caches.
2. It was then below 40% of the mean utilization, so it counted as new, and was refilled with tenants of all sizes.
3. Most moves in either direction needed a new standby.

A node whose report took over 1 s also counted as absent, which cancelled the moves to it and hid its tenants.

`planner/tests/contention.rs` has 3,000 Zipf tenants that take 22 of 60 cores. A node serves only what fits its cores, and gives its shortage to the tenants with readers, as its fair queue does.
In the steady case a host loses 9% on average, and half for 20 s about once in eleven minutes. That frequency is a guess, and too high: the old planner moves five to twelve times as many tenants as at full size.
The contended case follows `contended`, but has no stalled bucket, and a move in it takes one round.

## Steps

Each row adds to the one above, and has the range of six seeds. The contended case covers the two minutes of the fault and one more. Its moves include the return of the crashed node's 200 or so tenants.

| Planner | Steady: moves in 15 minutes | Contended: moves | Contended: refused share of the queries' CPU time |
|---|---|---|---|
| Release 0.4.1 | 3,312 to 7,286 | 1,673 to 3,299 | 0.2 to 1.0% |
| Late timers report a plain backlog, and a late report is no absence | 1,260 to 3,345 | 1,115 to 2,789 | 0.2 to 1.6% |
| The budget. A starved node is judged by its usual capacity for 40 s, and keeps the tenants that cause a quarter of its load | 0 to 3 | 1,063 to 1,683 | 0.7 to 3.3% |
| Late timers are no backlog, that quarter is of the capacity, and only a node with few tenants is new | Not run | 188 to 497 | 0.6 to 2.4% |
| A real backlog of a starved node moves its heavy tenants at once, and [readers follow idle time](largest-tenant-under-starvation.md) | 0 to 13 | 206 to 410 | 0.1 to 1.1% |
| **As built:** light tenants also stay during balancing, and a starved node's quarter is of its usual capacity | **0 to 11** | **199 to 265** | **0.0 to 1.6%** |

The steady case ends with 0 to 16 changes of any role, or 0.24 a minute on average. The refused share did not improve: the model charges nothing for a move, so the old planner's thousands look free.
In the earlier model, the light load on contended machines went from 5.7 to 4.0 changes a minute, and the three cases at 56% utilization from 1.3 to 1.6. Those nodes really saturate, and both figures still miss the aim of one.

## Decisions

- **The budget is a window, not a rate.** A new node needs most of a cache within a minute, so any rate that permits that also permits a thousand needless moves. Stillness has to come from the rules for a gain.
  The budget only keeps a remedy from adding to a shortage, and none of the gains above comes from it.
- **A move costs what its source has cached.** A tenant that is cold anyway moves without the budget. That replaced the exception for cold sources, and prevents two deadlocks: a throttled bucket would
  otherwise forbid the relief of the overflowing cache that causes the throttling, and data beyond the caches would forbid filling a new node.
- **Caches that all overflow are not evened out.** The thresholds of the fill used to rise with the mean fill, so noise moved tenants between full caches.
- **A starved node still accepts tenants.** One timer that is 50 ms late marks a node for 20 s, so on a noisy host the mark may never end. As a target it counts with its present capacity, and as a source with its usual one.
  After four minutes its samples enter the averages again.
- **Relief for lagging checkpoints is unconditional,** and may use a host that has failed twice.

## What failed

- Moving the heaviest tenant first, whatever its size, saved no moves and overshot: two tests of the steady load failed. The limit for a preferred tenant rose only from 4 to 8% of a node.
- Keeping the light tenants on every node left a slow node at 87%. They now leave a node that is above 80% on average, or saturated for 40 s, unless it is starved.
- Keeping a third of the capacity instead of a quarter left the cluster uneven enough for two tests of noise to fail.
- Always allowing the heaviest tenant to move, however light, moved one in every round.

## What remains

The planner has three more constants than before, although the node has two fewer durations. Standbys still change 40 to 120 times in the contended case, mostly because they are no successors of a new owner.
