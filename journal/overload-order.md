# Commits are refused last, and tenants leave an overloaded node

## Problem

At full size, five of fifteen nodes carried the whole load by accident. Two of them refused 6,000 and 10,000 attempts a second at the gate `checkpoints`, while their queries downloaded 69 and 45 MB/s and their merges 34 and 12.
100 s after the other ten had joined, one still had 409 tenants beside idle nodes. I had no logs of that run, so the causes below come from the code and from virtual time.

## What yields

`lantern-node/src/commit_pressure.rs` has the rules. Each applies only to a resource that is short, so a store that stalls writes stops no query.

| Option | Verdict |
|---|---|
| Stop all queries whenever a commit is refused | Not built. One tenant's excess commits would stop its neighbours. So the rule skips a tenant whose writes take over half of the cores, and large commits, which wait by design |
| Give admitted queries no CPU time | Tried. They timed out after 10 s instead of being refused |
| Refuse new queries from three quarters of the limit | Tried. A load that needed no such step lost 81% of its queries, which is above the bound of `backlog_of_queries_causes_no_refused_commit` |
| **Refuse new queries, and pause warming and merges, from nine tenths** | Chosen. Queries [have since got a quarter of the CPU time back](bugs/overloaded-node-refused-all-queries.md) |

## Why tenants stayed

I expected the planner to be the cause. On virtual time it planned every move within a few seconds, and the source then completed 6 handovers in a minute. It ran three at a time, and the last checkpoint of each got an equal share of
the CPU among 120 lagging tenants.

- A handover's checkpoints now [inherit](priority-inheritance.md) the class of the log, and an overloaded node runs 16 handovers, the busiest tenants first.
- A move chose its wait for the target's cache when it began. It now shortens that wait when the source becomes overloaded.
- A node reported an overload only for CPU time. Commits that are at risk for 3 s now count too.
- A node whose commits are at risk sheds half of its load in each step instead of a fifth, because it cannot measure what it refuses.
- A cold node with a backlog may move tenants to cold nodes. After a restart on empty disks, no target had qualified.

On virtual time, four nodes join two overloaded ones. Before, commits still failed when the test ended 45 s later. Now the last one fails after 12 to 14 s with ten of twelve seeds, and after 27 s with two.

The changes were built together, so I have no figure for each. A handover still has to write its tenant's memtable. With memtables that held about 100 s of checkpoint work, a node was still overloaded after a minute, so relief within 30 s
needs a memtable budget that the cores can write in much less.

## Drains

A drain asks every member for its load once, with the message that the planner uses, so nodes of the previous release answer too. A small tenant skips a standby without spare cores. A large tenant does not, since no other node could warm it in time.
