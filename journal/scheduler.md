# One scheduler for CPU time

**Problem.** 0.1 had two commit throttles, a query gate, a cold gate and a pause for merges ([admission.md](admission.md),
[cold-takeover.md](cold-takeover.md)). All counted requests instead of their cost. Patches of a row of 80,000 fields were "small"
commits, ran on the I/O threads, and delayed every tenant by seconds. The query gate refused a tenant's point reads with its heavy
queries. No simulated seed reached the CPU throttle or the query gate.

## The design

| Question | Chosen | Not built, and why |
|---|---|---|
| What is scheduled | One poll, charged its wall time | A permit for a whole query would be held while it waits for the bucket |
| A poll that does not yield | Half as many extra threads as cores, only for tenants that have none | Relying on yields alone: parsing and encoding have none |
| Order within a tenant | Point reads, then by start time | Least attained service starts every query, so under overload all hold memory and all are late |
| When to refuse | The tenant's queue has persisted, and is longer than what it completed in the target delay | The age of the oldest waiter reacts only after the whole excess has been admitted |
| Lagging checkpoints | A tenant may hold twice the free space | The rate that was a function of the backlog needed a limiter of its own |

Two mistakes showed in tests:

- Start-time fair queueing assumes one server. With two threads, the clock passed a class while its only task ran, and a merge got
  12.5% of the pool instead of 20%. A charge is now added to the virtual time at which the poll started.
- "Less than what is free" stopped a lone tenant at 8% of the memory limit, below its own limit of 9%. Hence the factor of two.

## Isolation

`scripts/benchmark-cpu-fairness.py`, one node on 4 of a virtual machine's 8 cores. Three runs of 0.1 and two of the scheduler, alternating.
The searches offer three times the capacity.

| Load | | 0.1 | Scheduler |
|---|---|---|---|
| Searches | Answered a second | 120 to 137 | 114 to 132 |
| | p99 of refusals | 33 to 37 ms | 7 to 11 ms |
| | The tenant's point reads that were refused | 64 to 71% | none |
| | Neighbour's p99, queries and commits | 5 to 7, and 116 to 119 ms | 7 to 8, and 127 to 133 ms |
| Patches | Neighbour's p99, queries and commits | 6.4 to 8.7, and 5.8 to 6.4 s | 7 to 8, and 111 to 121 ms |

A third run, of the final build, answered 125 searches a second and refused with a p99 of 20 ms.
These searches did not hurt a neighbour in 0.1 either. Patches had become 30 times cheaper by another change; a build with only the
scheduler gave the neighbour 10 to 11 and 111 to 118 ms, on a loaded machine.

## Small commits past the capacity

A small commit stays on its I/O thread, because a task costs two thread switches. While the I/O threads never park, it becomes a task,
so that the same rule refuses it. I expected that to free the I/O threads. It did not: three query threads at 40% of their weight took
the time that refusals need, and the backlog moved back into the sockets.

`lantern bench --nodes 1 --node-cpus 0,1 --node-flags '--cores 2' --rate 20000 --query-rate 0 --max-attempts 1 --duration 10`, about twice the
capacity. Each figure is one run. The machine's speed varied by a factor of two, and the generator lagged in the runs marked *.

| Variant | Goodput a second | Refusals, p50 / p99 ms |
|---|---|---|
| 0.1 | 7,565*; 9,612; 7,234; 10,474 | 151 / 1,361; 6 / 513; 24 / 590; 13 / 978 |
| Query pool, target delay 250 ms (70257ea) | 8,129* | 1,922 / 5,100 |
| The same at nice 10, and at 16 | 12,941*; 8,950 | 113 / 4,653; 8 / 336 |
| Query pool, target delay 40 ms (40adc0c) | 8,691* | 447 / 3,428 |
| The same at nice 8, and at 12 | 10,181*; 11,240 | 190 / 798; 31 / 757 |
| **Background pool, 40 ms** | 6,641*; 10,149*; 15,039* | 530 / 1,389; 58 / 832; 22 / 689 |

A lower priority for the whole query pool would starve queries beside any other process. So only these commits moved, to the pool that
already has one, and bulk bodies leave them one of its threads. That is about as good as 0.1, with a worse median, and far from a p99 of
50 ms. The I/O threads use 1.2 to 1.5 of the two cores in every variant where that was measured, since a body is received before it is refused.
Refusing on the headers is the next thing to try.

At 5,000 commits/s, commits for each CPU-second were 5,541, 5,544, 5,005 and 5,296 in 0.1, and 4,369, 5,140, 5,085 and 5,442 at 70257ea, which
also has a new analyzer. Where it was measured, the I/O threads took 0.72 and 0.70 cores. Two later builds, with the memory ledger and quotas, took 0.76.

## Quotas

Settings are stored in the schema, which already has a log record, a place in the checkpoint and a generation against late requests.
An exact logical size would need the size of every overwritten row, and so a read for each blind write. Runs store their totals instead,
and a dead row counts as the mean until a merge. Near the quota a commit is applied to a private copy of the head, so that an overwrite
which adds nothing still passes.
