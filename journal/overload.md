# Overload must end

**Problem.** With 40 million chunks on fifteen nodes, `f51facf` had a second stable state. After a fault or a restart, cache misses used up the bucket's
read limit and starved warming; slow readers led to more readers, which were cold; queries starved merges, so runs piled up and made each query dearer;
and downloads stalled the log. Each reaction to an overload needed more of the scarce resource.

**Decision.** The work that ends an overload gets fixed shares, queries get the rest, and the planner changes as little as it can.
[The manual](../docs/cluster.md#overload) lists what remains, and [benchmarks](../docs/benchmarks.md#customer-on-separate-machines) has the results.

| Deleted | Instead |
|---|---|
| Separate CPU queues for queries and builds, charged by wall time | One queue, charged by thread CPU time |
| Small commits sent below queries while the I/O threads were saturated | They precede queries |
| `BulkAllowance`, and the "starved" signal with its three users | Fixed bytes in flight for each core |
| The limit of 1,024 queries | The same backlog rule for cache misses as for CPU time |
| The adaptive limit on a reader's queries | 12 for each core |
| The refusal of all commits above 128 runs, and the delay of merges after a takeover | Checkpoints wait for a short merge above 64 runs |
| A cleaning threshold that fell when the cache filled, as it does after a takeover | 26% |
| Prices for cache space, and probation after every failure | Bytes as a constraint, a download budget, and roles by address in a stored plan |

## The merge policy, in a model of the largest tenant

| Policy | Rewrites of a byte | Mean runs | Most runs | Stored / live |
|---|---|---|---|---|
| Former, cleaning at 18% | 3.26 | 24.5 | 38 | 1.22 |
| Former, at 26% | 2.67 | 25.9 | 40 | 1.34 |
| Former, at 29% | 2.58 | 24 | 40 | 1.39 |
| Tiering first, short merges, at 26% | 2.93 | 22.3 | 41 | |
| **The same, with a growth factor that falls as runs pile up** | 3.23 | 19.3 | 28 | 1.33 |
| The same, with runs of at most 2 GiB | 3.06 | 28.2 | 36 | |

A backlog of 90 runs took 63 s with the former policy, and takes 45 s.

## What failed at full size

These runs were on machines of four cores in all. Their network tunnels left the process about 2.1 cores, so they ran at their capacity. Each is one run.

| Observation | Cause | Change |
|---|---|---|
| The largest tenant reached 55 runs although merges had a fifth of the queue | The queue grants four cores, the kernel had two, and equal thread priorities divided those | Builds run at a higher priority than queries |
| Warming reached only 70 MB/s a node | Queries took the request window | Two requests for each core are reserved, and 5 MiB |
| A reader queued 1,800 queries | They waited for records, not for CPU time, so no gate saw them | A fixed limit; a lagging reader skips to the newest checkpoint |
| The two largest tenants stayed on one node, which refused 5,000 requests a second | The move had been planned. Its target waited for runs of the announced checkpoint, which merges had deleted | The source announces its latest checkpoint every 2 s |
| A restart of all nodes displaced the tenants of five, and caused 25 moves a second | Joining the member list took them up to 8 s, and the first ten had a majority after 2 s | Restarted nodes wait for each other |
| 2 to 15 moves a second under a steady load, whose warming took 300 to 900 MB/s | One node's imbalance applied the narrow tolerance to all; a large merge looked like load; at 82% no cache had space | Only that node sheds; merges count with their mean; 87% |

Wrong guesses: that the planner, on an overloaded node's lowest-priority threads, had failed to plan that move (it now runs above queries anyway), and that pinning or
renicing the tunnels would free CPU time.

On those machines, `f51facf` failed queries in every 30 s of a run with a crash and a pause, about 91,000 in 420 s, with up to 73 runs and 17 readers. The last working state that ran there, before the
table's last two changes, held 28 to 36 runs and 6 readers. But once cleaning had begun, it answered only 2,200 to 2,400 of 2,500 queries a second with 27 to 29 cores.

## With four cores for the process

The published figures are from these machines. `f51facf` did not run on them.

- **Empty disks refused commits.** Applies read key tables at the priority of queries, where a large tenant had one share in 300 of a queue of 10,000 requests. Its checkpoints
  waited for them, and its commits for those. With applies ahead of queries, 152,000 commits failed instead of 257,000, in one run each. The rest is not traced; the resolution of
  edge deletions still has the class of queries.
- **Empty disks cannot recover in three minutes** at the 100 MB/s that each node warmed with: 340 GB take four.
- **Readers only grow within a day.** Surges and recoveries raised them from 4 to 10. Their indexes filled the caches, so during the rolling restart an overloaded node
  kept its tenants, probably because no other node had space for them. A reader's fixed cost also counts as query time, which overstates the need.
- **Late nodes still lose their tenants** in a restart of all. A shorter backoff for joining did not end that, and a longer wait would break the bound of 10 s.
- **Steady loads changed no owner** for a minute at a time, but cache homes and readers changed as tenants grew.
