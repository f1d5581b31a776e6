# Restarts on empty disks, and one tenant of 50 million rows, with 0.4.1

## Questions, written before the run

`customer` and `corpus` each need about 600 GB for the bucket and the caches, and the largest tenant's checkpoints are too short on one machine to show the inversion of priorities. So only separate machines can answer these:

1. Does `customer` survive a restart of all nodes on empty disks without a failed commit? With 0.4.0, 21,926 failed.
2. Do five of the fifteen nodes alone fail a commit that they have the capacity for, and are they relieved within 30 s when the other ten join? With 0.4.0, 272,539 and 66,183 failed.
3. What breaks in `corpus` at 50 million rows, which has never run, in the load, in the steady state and with one crash?

The smallest cluster that holds the data has 15 servers of 6 cores, 20 bucket shards of 2, and 5 generators of 8. One cluster serves both workloads in turn.

The hosts were contended: the hypervisor withheld 0.3 to 2.7 of each server's six cores, and one disk operation took over 5 s. The figures for 0.4.0 in the questions come from other, quieter machines. [Benchmarks](../docs/benchmarks.md#restarts-on-empty-disks) has the results.

## 1. A restart of all nodes fails no commit

With `2fb345d5`, which has [priority inheritance](priority-inheritance.md), no commit failed, and the slowest tenant committed 20.2 s after the kill. That build lacks the later changes of failure detection and of the store's client, and the run was not repeated.

Queries are worse than with 0.4.0: 218,107 failed instead of 121,034, about 10,000 of them before the kill. The exact searches of 0.4.1 read more on an empty cache.
Before the kill the nodes used about 29 cores, where 0.4.0 had used 16 on the other machines. On this cluster, at 79% of the load and 30 s after a restart, it was 26 against 21.

## 2. Five nodes still fail commits, and are not relieved

| Build | Load | Failed commits | Remark |
|---|---|---|---|
| `192d49d5` | 100% | Nearly all, until the ten returned | [Each commit read the manifest](bugs/each-commit-read-the-manifest-under-overload.md) |
| That build, with that fix and the [order of overload](overload-order.md) | 100% | 3.05 of 7.5 million | Its caches were empty before the kill too, and 96,820 failed before it |
| `481366bd` | 100% | 2.80 of 6.0 million | It has the manifest reads too |
| 0.4.0 | 79% | 248,254 on five nodes, and 562,819 afterwards | One generator did not start |
| `32e56378` | 79% | 430,028 on five nodes, and 417,356 afterwards | The same generators |

Only the last two rows compare, and each is one run. They show no gain. On five nodes, 0.4.0 failed almost only commits of the largest tenant's generator, and 0.4.1 failed commits of all four.
The simulation had shown relief within 27 s, but it has no sockets, and its I/O threads never saturate.

The second run shows where the commits wait. Each of the five nodes used 1.9 to 2.0 of its four cores, and the scheduler's classes accounted for little of that. So the time probably went to the I/O threads,
which also answered 13.6 million refused attempts. Each node had hundreds to thousands of reads queued in the classes of commits and checkpoints, while all five together sent only 440 to 1,900 GETs a second and the bucket was not at its limit.
Three quarters of the refusals had the gate `checkpoints`. After the ten had joined, two of the five were declared failed, and hundreds of their moves were abandoned.

My untested guess is that busy I/O threads add to the measured latency of bucket requests, so that the congestion window shrinks as if the link were full. At 79% of the load, both releases reached the bucket's read limit instead.
I first blamed the new HTTP client, but `481366bd` has the old one and fails as many commits.

A later [model on one machine](local-delay.md) confirmed the guess, and found a second cause.

## 3. Fifty million rows work, slowly

Nothing failed in the load, and neither crash failed a request. The load reaches 38% of its goal, on half of the owner's cores, [probably because of the generator's window](cpu-time-after-a-commit.md). A hybrid query takes 0.2 CPU-seconds, so the nodes answer half of the 300 a second that `corpus` sends.
The planner moved the tenant back 35 s after the owner's crash, which paused its commits for 1.6 s.
