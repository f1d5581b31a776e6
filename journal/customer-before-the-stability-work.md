# `customer` at full size on 0.4.1, before the work on stability

A model that had not written the code took these figures from one run of each part, on 15 servers with four cores for each node, 20 bucket shards and five generators.
The hypervisor withheld about 8 of the servers' 90 cores. They decided what 0.5.0 works on first.

## Where the time went without a fault

| Phase | Measured | The hardware's limit, and how it is counted | Distribution | Why the last were last |
|---|---|---|---|---|
| A commit | p99 124 ms | 99 ms: the best flush policy at this bill, and 3 ms of network | p50 70 ms | The slowest PUTs, and I/O threads without a core on four hosts |
| A query | p99 107 ms | About 4 ms: an estimated 0.35 to 1 ms of CPU time, and the network | p50 9 ms | More work. The largest tenant had a p50 of 32 ms, and slow queries spent 63% in the vector stage and 23% in traversals |
| The load's CPU time | 22 cores | 4 to 5 cores, from an estimated 116 µs for a commit | Half of the nodes used up to 1.4 cores, 90% up to 2.1, and the busiest 2.2 | A reader of the largest tenant, and a busy owner |
| Loading 40 million rows | 610 s | About 75 s, if all 60 cores built runs | Half of the generators had ended at 415 s, and the rest by 610 s | The largest tenant has one owner |

Of the 90 cores, 46.5 were idle, 10.0 ran queries, 8.8 the I/O threads, and 3.1 checkpoints, merges and applies. The network's tunnels and interrupts took 12.8, the hypervisor 7.9, and 0.6 waited for disks.

## What broke

| Event | Result |
|---|---|
| Five hosts lose 60% of their cores, and a node crashes | No failed commit and no false verdict. About 2% of the queries failed |
| Two of the 20 bucket shards pause for 8 s | Two healthy nodes were declared failed |
| [`contended`](contended.md) | Seven verdicts on live nodes, about 1,500 moves and 99,823 failed commits, four fifths of them over 90 s after the trigger |
| Caches of half the runs | 89% of the queries failed |

## The order of work

Commits were within 1.25 times their limit, and half of the cores were idle, so speed in the steady state was not the largest gap. Pauses were: each remedy spent the reads or the CPU time that
was already short. So [verdicts](verdicts.md), [checkpoints](checkpoints-under-overload.md), [moves](cold-budget.md), [retries](retry-budget.md) and [small caches](whole-tenants.md) came first, and then the vector stage.

The full size has not run with those changes yet. Its questions are whether `contended` still fails a commit or a live node, how many tenants move, and what share of the queries caches of half the runs answer.
