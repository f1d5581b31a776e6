# Overload must end

**Problem.** With 40 million chunks on fifteen nodes, `f51facf` had a second stable state. After a fault or a restart, cache misses used up the bucket's
read limit and starved warming; slow readers led to more readers, which were cold; queries starved merges, so runs piled up and made each query dearer;
and downloads stalled the log. Each reaction to an overload needed more of the scarce resource.

**Decision.** The work that ends an overload gets fixed shares, queries get the rest, and the planner changes as little as it can.
[The manual](../docs/overload.md#overload) lists what remains, and [benchmarks](earlier-measurements.md#customer-on-separate-machines) has the results.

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

These machines have six cores, as in the benchmarks. `f51facf` did not run on them.
Each row is one occurrence, all on one bucket, and the builds ran in the order of their commits. Meanwhile dead data grew from none to its steady level, so later builds had fuller caches:
the runs took 190 GB at first and 280 GB at last, when 4 to 10 GB did not fit. No run had a violation.

| Event | Build | Failed commits | Failed queries | The last, s after the event | Commit p99, query p50 / p99 afterwards, ms |
|---|---|---|---|---|---|
| The first peak, just after the bulk load and a restart | `1b48624` | 0 | 1,557 | 36 | 155, 10 / 170 |
| A step to the peak after 30 s without load † | `1b48624` | 0 | 0 | | 136, 11 / 136 |
| The largest tenant's owner crashes, and returns after 30 s † | `1b48624` | 0 | 0 | | 165, 13 / 188 |
| | `1c56ff4` | 0 | 0 | | 170, 14 / 354 |
| † | `75a884c` | 0 | 5 | 45 | 487, 19 / 2,081 |
| Then a node with about 220 tenants pauses for 30 s, two minutes later † | `1b48624` | 0 | 0 | | 178, 14 / 234 |
| The same, one minute later | `1c56ff4` | 4 | 676 | 35 | 283, 15 / 1,073 |
| The same, 80 s later; the run ended 55 s after it † | `75a884c` | 0 | 775 | 37 | 305, 25 / 18,088 |
| Three times the queries for 60 s; the added ones are not counted | `1b48624` | 0 | 4,283 | 0 after its end | 142, 9 / 119 |
| | `1c56ff4` | 0 | 10,637 | about 5 after its end | 179, 11 / 213 |
| All nodes are killed, and restart on their disks | `1b48624` | 0 | 8,889 | 24 | 129, 10 / 91 |
| | `1c56ff4` | 186 | 14,149 | 64 | 152, 14 / 194 |
| A rolling restart, one node every 20 s † | both | 0 | 12,491 | none after its end | 173, 17 / 342 |
| All nodes are killed, and restart on empty disks † | `75a884c` | 152,393 | 373,879 | 295 | 176, 19 / 700 |

† Void for latencies: a generator's p99 lag exceeded 10 ms.

The cluster used 23 to 35 cores in a steady state, which is 710 to 1,090 commits a CPU-second. The largest tenant had 14 to 30 runs, and up to 41 during recoveries.

- **Empty disks refused commits.** Applies read key tables at the priority of queries, where a large tenant had one share in 300 of a queue of 10,000 requests. Its checkpoints
  waited for them, and its commits for those. With applies ahead of queries, 152,000 commits failed instead of 257,000, in one run each. The rest is not traced; the resolution of
  edge deletions still has the class of queries.
- **Empty disks cannot recover in three minutes** at the 100 MB/s that each node warmed with: 340 GB take four.
- **Readers only grow within a day.** Surges and recoveries raised them from 4 to 10. Their indexes filled the caches, so during the rolling restart an overloaded node
  kept its tenants, probably because no other node had space for them. A reader's fixed cost also counts as query time, which overstates the need.
- **Late nodes still lose their tenants** in a restart of all. A shorter backoff for joining did not end that, and a longer wait would break the bound of 10 s.
- **Steady loads changed no owner** for a minute at a time, but cache homes and readers changed as tenants grew.

## Slow machines, restarts and full caches

The next series ran on a new set of machines, of which the hypervisor took up to half of one's CPU time. Each figure is one run, and builds
usually differ by several changes, so the table says which symptom went away and not what each change gains alone. Repeated runs on one bucket bring
deleted rows back, so the last runs of this series had 45 million rows and 300 GB.

| Observation | Cause | Change | Afterwards |
|---|---|---|---|
| After the bulk load the largest tenant kept 44 to 66 runs for five minutes, and its queries were refused throughout | All merges of a node shared two uploads, and progressed at the same pace | One upload for each core, in the order of the merges' expected ends | From 73 runs: no refusal after 140 s, and 32 runs after 200 s |
| One node refused 150 to 560 queries a second for minutes, and the plan showed it as normal | Stolen time belongs to no tenant | Capacity is the process's CPU time plus the idle time of its cores | Not enough: a saturated node still showed 75%, and got more tenants |
| The same | Refusals and kernel time belong to no tenant either | Capacity is the *modelled* CPU time plus the idle time, so no idle time means 100% | It planned the moves |
| The same, with 162 moves cancelled in 10 s | Every target's cache was full. A virtual core also shows idle time while its host withholds it | An overloaded node moves tenants regardless, and stolen time is subtracted from idle time | See the benchmarks |
| A restart of all nodes gave about 470 tenants to standbys | Requests waited at the standbys, which took over as soon as the old process was replaced. A majority's votes also overrode the wait for restarts. Thirty writes of the member list took 6 s | A standby redirects to the restarted process, and the join registers the stream | Every node keeps its tenants |
| A restart left readers and standbys without the indexes of small runs | Only complete cache files were reused | Files are reused up to their first hole | |
| A restarted node refused a third of its commits for 90 s | 6,500 retries a second saturated its two I/O threads, while queries still ran | Three quarters of the cores for I/O threads | |
| In a rolling restart, each returning node refused queries for 20 to 40 s | It got all tenants at once, with cold memory, and downloaded standbys' indexes at full speed | Returns take 15 s, and optional downloads have an eighth of the bytes in flight | |
| On empty disks, 10,000 GETs were queued on each node | Each of 200 tenants was within its own bound | Cold tenants are refused while eight wait, and get no burst | |
| Empty disks failed 152,393 commits | Probably a query that held a run's lock for edge deletions, behind those GETs, while a checkpoint waited for it | Those reads have the priority of checkpoints, which keep four requests for each core | 60,000 with the first of these changes, and 242 with all of them. That did not repeat: `2ed1fc3` failed 38,446 and 82,918, refused while checkpoints lagged. The difference is not traced |
| Warming reached 110 MB/s a node | 5 MiB in flight for each core | 7 MiB | 135 MB/s |

The payload of an absent node's tenants no longer displaces standbys' indexes, and a reader of a large tenant gets half a node's work instead of a quarter.

Rejected, in the planner's model: cache homes of an eighth of a cache with a stronger preference for empty nodes, which oscillated when the data exceeded all caches.

Wrong guesses: that applies needed larger reads on a cold cache (their batches already coalesce), and that the votes alone explained the displaced tenants.
Half-way, the processes turned out to share two of their four cores with the machines' virtual network devices; later runs avoid those cores.

An accident was the hardest test. A build that reindexed every tenant at once queued 4,800 merges, which took 17 cores. Queries were refused for two minutes,
and the cluster recovered by itself. Indexing is now bounded for each node.
