# The customer's load at full size

Standbys, readers and cache homes each met their target on one machine. Together they do not yet carry `customer` on fifteen
4-core machines: the largest tenant's queries fail, with or without a fault. No answer was wrong in any run.

## Setup

Fifteen nodes had 4 cores, `--memory-limit 8GiB` and a 23 GiB cache each. The simulator ran as 18 shards, and four machines generated
the load. On a busy node the network tunnels, the simulator's gateway and the host took nearly half of the CPU time, so no node's process
averaged more than 2.2 cores. Loading 40 million rows took 13 minutes; the largest tenant, at about 6,000 rows a second, finished last.

## Runs

Each row is one run. The builds and the caches differ between rows, so no row isolates one change. Runs 1 and 4 are void as latency
measurements, because the generator lagged by 58 and 18 ms at p99.

| Run | Build, and the state at the start | Seconds | Commit p50 / p99 ms | Failed commits | Failed queries: largest tenant, others | GET/s | Most runs |
|---|---|---|---|---|---|---|---|
| 1 | `3c57c39`: standbys and readers, no cache homes. Cold after moves during the load | 110 | 96 / infinite | 60,046 | 87%, 5,416 | 5,459 | 28 |
| 2 | `6aa7050`: with cache homes and packs. Warm, through a few queries during the load | 60 | 89 / 1,175 | 0 | 39%, 0 | 3,179 | 25 |
| 3 | `f0f49d5`: cheaper text search, refusals count as demand. All nodes had just been killed and restarted | 90 | 86 / 14,819 | 3 | 84%, 0 | 2,773 | 67 |
| 4 | The same processes, at half the queries, with two faults | 210 | 90 / 20,939 | 515 | 83%, 0 | 4,318 | 85 |

In run 4 a node with 253 tenants was paused for 30 s. Its slowest tenant committed after 7.8 s and answered a query after 13.7 s,
and none of their requests failed. Then the largest tenant's node was killed, and its two probed tenants committed within 3.1 s. The final audit of 6.0 million commits was
clean and left no outcome unknown.

## What limits it

Observed:

- **Merges lose to queries.** The largest tenant went from 36 to 67 runs in run 3, and had 101 after run 4. The cluster's total rose
  in every run. Each further run makes a query and an applied record dearer, so the overload feeds itself.
- **A busy node hardly downloads.** That tenant's owner read 16 to 34 MB/s while it lacked up to 5.6 GB, and 318 MB/s once the load had
  stopped. 32 MB/s is the floor of `BulkAllowance`.
- **Neighbours leave too slowly.** The owner still had 41 tenants after a minute of run 2, and 106 after 90 s of run 3.
- **Readers did little.** In run 2 four of them answered about 110 queries a second in all, while the owner refused 1,400 attempts a second.
- **Tenants keep moving.** Run 4 saw about 3,300 moves, and the cluster downloaded 960 MB/s.

Inferred from the code, and not confirmed by an experiment:

- Query misses, warming and merges spend one allowance, which CPU starvation cuts to its floor. So starvation stops the two things that would end it.
- The planner sizes roles by the CPU time that a tenant got. A tenant that gets a quarter of a saturated node looks too small for more readers.
- The plan is only in memory, so a restart of all nodes assigns new cache homes and standbys, which are cold.
- In run 1, a commit on a new connection took 0.1 s while the generator's took seconds. Its one HTTP/2 connection had probably reached the limit of 16,384 streams.

## Tried and reverted

`9a1a264` doubled a tenant's reported CPU time in each second in which it was refused. In run 3, thirteen nodes then acted as readers, at 7 to 51
queries a second each. Each copy of the largest index is about 5 GB, and the refusals went on. The run also started colder than run 2, so it shows no gain rather than a loss.

## Next

1. Reserve transfer and CPU time for merges and for the owner's own index, in proportion to the run count, ahead of query misses.
2. Let an owner with ready readers execute no searches at all, and move its neighbours to their standbys without waiting for their payload.
3. Derive cache homes and standbys from addresses, so that they survive a restart, and charge the planner for the downloads that it causes.
