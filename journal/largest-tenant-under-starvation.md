# Why the largest tenant fails when hosts are starved

## Problem

When five of 15 hosts lost 60% of their cores, 2.5% of the queries failed, and 97% of those were the largest tenant's: over 40% of its own.

## Trace

**Wrong guess: queries stay with a starved node.** In virtual time, one tenant with 130 queries a second had an owner and three readers. The owner and two readers then lost 60% of their time, paused for 1.2 s, or became four times slower.
In each case the queries went to the faster nodes within the first 10 s, and none failed. The choice by unfinished work is sound.

That run also got further readers, but only because a simulated poll includes the time that was withheld. A real one does not, which shows the cause:

1. A node's fair queue serves the small tenants first, so the largest gets the whole shortage of each of its nodes.
2. Its CPU time therefore *falls*. The number of readers followed that CPU time, and the rule for an urgent reader compared it with 80% of the *mean* node, which a node with 40% of its cores never reaches.
3. So the planner moved the small tenants off those nodes instead, about 200 from each, for a few tenths of a core.

[The planner's model](cold-budget.md) shows this. It was not confirmed at full size.

One run of release 0.4.1 on eight real processes showed a second cost. The machine was overloaded, so that run measures nothing else. While the readers were saturated, they refused up to 3,500 attempts a second
and answered under 100. Each refused attempt is sent and parsed, and every query tried every reader.

## Changes

| Change | Gain alone |
|---|---|
| A tenant gets one more reader if its queries take over 80% of what its nodes have for it, by their reported idle time, while the cluster has as much to spare. Starved nodes come last for that role | Not measured alone. With the earlier relief of starved nodes, the refused share in the model fell from 0.6 to 2.4% to 0.1 to 1.1% |
| A reader that refuses a query gets no more than it then has, and one more for each answer | 610 refusals by readers instead of 9,084, for 5,000 queries at over three times the capacity, in virtual time. 1,515 were answered instead of 1,525 |

I also expected that hedges repeat in a storm after a pause of the owner. A burst of 1,400 queries had the same 1,264 hedges with and without the limit, since the readers admit a burst.

## What remains

A new reader of the largest tenant needs about 20 s for its index, and the budget denies it while the bucket throttles. When the owner crashes during the starvation, its successor was a reader, so the tenant loses a whole node.
The model refuses most in those 30 s. In the real run the readers also lagged by thousands of records and got no queries for most of a minute, while their nodes refused requests for lack of memory. That was not traced.
