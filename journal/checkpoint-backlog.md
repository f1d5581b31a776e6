# A backlog of checkpoints sheds other work first

## Problem

After the loss of a zone at full size, one node refused up to 10,000 commits a second by the gate `checkpoints`. Its checkpoints got 0.35 cores, its queries 0.3 and its I/O threads 1.7.
It kept 150 other tenants, because every other cache was cold and no tenant moved to a cold cache. Each refused commit had been parsed and encoded first.

## Decision

Checkpoints lag when a tenant holds half of what the gate allows. They then precede other work on three quarters of the cores. If the CPU queue has also not been empty for 3 s, warming pauses, and the
planner moves the other tenants away, to cold caches too. A small commit beyond the limit is refused before it is parsed.

| Option | Verdict |
|---|---|
| Refuse the node's queries while checkpoints lag | It would also do so when the link is the limit and cores are idle, and during every import |
| Hold small commits until there is space | Thousands would wait and then be parsed at once. Large commits do wait |
| Raise the checkpoints' weight from 4 to 16 | Built, and **without any effect**: they got 40% of the threads at either weight. A poll is charged at its end, so queries win several threads before their virtual time advances |
| **Strict priority on most cores** | Chosen. It takes from queries only what checkpoints use |

## Measurement

`backlog_of_queries_causes_no_refused_commit` offers four tenants' commits beside twice the queries that the node can answer, on virtual time. With the higher weight, 3.4% of the commits were refused at 300 a second,
and 26% at 400. Without the queries, 0 and 0.05% were. With strict priority, none is refused at 300 a second, and 0.06% are at 340.

The planner's part is tested only in its model. Nothing here has been measured at full size, and neither has the CPU time of a refusal.
