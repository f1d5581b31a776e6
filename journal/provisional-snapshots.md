# Commits that do not wait for the replay's key lookups

**Problem.** A replay finds the old copy of every written row, at one key block for each scattered id. To keep a cold takeover within
10 s, [a bound](tail-replay-cost.md) made a node checkpoint once those blocks exceeded 25 MB. A tenant of over 1.5 million rows reaches that after
400 overwrites. At 2,900 commits/s it checkpointed 2.1 to 2.6 times a second instead of every 4.5 s, rewrote all its dead marks each time, and had 20 to 41 runs.
The bound also could not help if the owner failed right after one large commit: that takeover took 26 s in virtual time.

**The floor.** A commit needs the key blocks of the rows that it reads, and no others.

## Options

| Option | Verdict |
|---|---|
| Exempt tenants whose standby has the key tables | Rejected. The 10 s must hold on a fresh machine |
| A minimum checkpoint size | Rejected. It only weakens the bound |
| Log the run and the ordinal of each old copy | Not built. The owner knows them only after its apply, which follows the acknowledgement, so the last 512 records would still need the bound, and the single large commit would still fail. Each merge would also invalidate the logged ordinals |
| Let the query engine check every row set against the written ids | Not built. It would read the ids of all rows that a filter matches, in every query path |
| A provisional snapshot for commits only | **Built** |

`lantern-snapshot/src/provisional.rs` explains the mechanism. A filter's result depends on superseded copies only through its final row set,
because `$reachable` starts from ids and finds each neighbor by id. So one correction at the end is enough. The exception was the cache of
neighbor hints, which trusts the dead marks; a provisional snapshot ignores hints into stored runs.

The replay's reads had the priority of commits. A commit that needed a key block would have joined the replay's queued download of it, so the
replay now reads with the priority of queries, which are what waits for it.

## What remains of the bound

| Case | Why it still counts |
|---|---|
| The ids of bulk patches | A patch changes what a filter matches, so its ordinals are needed first |
| All ids, above half of a storage quota | The exact size of the tenant needs every dead mark |
| All ids, before write version 5 | The successor may be of release 0.3.0 |

**Cost.** The first query after a cold takeover of a large tenant now waits for up to its whole key table, about 12 bytes a row, instead of 25 MB.
A standby has that table already. A commit with a filter during the replay applies the tail a second time, without lookups.

**Measured.** A tenant of 1.6 million rows went from 1.61 to 0.41 checkpoints a second, and from at most 35 runs to 26. In that one run its query p99 rose, which I did not trace.
[Row files](row-files.md) has the table.

**Tests.** `takeover_right_after_a_burst_of_scattered_overwrites_meets_the_bound` was an expected failure and now passes.
`commits_during_a_replay_match_the_reference_model` sends random transactions into running replays, and the snapshot model checks provisional snapshots.
