# Executing one tenant's queries on several nodes

## Problem

With Zipf-sized tenants on fifteen machines that were 22% busy, a third of the largest tenant's queries failed: they needed more
cores than its owner had.

## Options

Only the chosen column was built. The others were rejected by argument, not by measurement.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who knows the position | The owner sends it with each query | A reader that follows the stream cannot tell where it ends. A reader that asks the owner needs the same round trip, and clients that know the readers |
| How a reader follows a merge | It opens the next checkpoint beside the old one, shares the decoded headers, and switches once the index is cached | Sending the merge's ordinal maps makes a second way to derive a snapshot, and a lost message breaks the chain |
| Records for a new reader | Kept only while there are readers; the first one causes a checkpoint | Always keeping them holds a frozen memtable twice, for every tenant |
| Runs that a reader still uses | The owner holds them until the reader's status has moved on | A fixed deletion delay is too short for a large index and delays every erasure |
| Cursors | The owner runs scans, and repeats an `edges` query that turns out to have a second page | A cursor on a reader would die with a cache |
| Choice of node | Fewest unfinished queries and builds | Equal shares ignore the owner's commits, and keep feeding a paused reader |
| Probes | Updates with more than 256 bytes already use another connection | A fourth connection |

## Measurements

On virtual time, with 50 queries a second for each node and 32 clients, one node answered 489 queries in 10 s and four answered 1,919.

Real processes: `scripts/benchmark-readers.py` on a virtual machine with 8 cores, one for each node; 50,000 rows, 50 commits a second.

| Build and method | One node, queries/s | Four nodes | Commit p99 on four, ms |
|---|---|---|---|
| First version, 800 offered for each node, no compaction | 539 (1 to 2 runs) | 1,599 (4 runs) | 280 |
| The same, compacted first | 655 | 2,377; 2,675; 3,162 (hardly overloaded) | 247; 290; 123 |
| With a limit after a refusal, 1,000 offered | 820; 693; 695 | 2,775; 2,743; 2,515 | 130; 171; 163 |

The last build also has run format 2, so the limit's own gain is not isolated. It shows no gain in throughput. The commit latency
under overload fell, as expected of an owner that no longer offers each excess query to every reader.

Single runs of that build:

- With 1,000 commits a second, one node answered 294 queries a second and four answered 1,327.
- At 1,400 queries a second on four nodes, a reader was paused for 0.7 s, later for 6 s, and then killed. None of 41,782 queries
  failed, without retries; p99 was 80 ms and the maximum 272 ms. Before that, the step from no load to twice one node's capacity had
  2,722 refusals while the readers were being added.

## What failed

- **Hedging only to the owner.** All queries of a stalled reader landed on one node. When that refused them, they went on waiting
  for the reader: up to 2.2 s for a paused one, and `timeout` for a slow one. Now the owner is one candidate among the others.
- **Keeping every `edges` query on the owner.** Each read of the history checker has one, so the simulation would never have
  used a reader. In 300 seeds readers now answer 1,597 queries.
- **The first benchmark** showed 3.7 times (249 and 926 queries/s on 100,000 rows), but the single node was still merging and spent
  its core on refusals. The second showed 2.96 times, with more runs on the four nodes. The script now compacts, and scales the load.
- **The simulation's scenarios** found only two of the four mutations. The other two got cluster tests of their own.

## Not done

- Each reader gets every record from the owner: 94 MB/s each at 20,000 commits a second. A chain would spare the owner's link.
- The owner parses each query before it forwards it, and refuses a tenant's queries beyond 1,024 unanswered ones.
