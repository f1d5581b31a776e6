# History, restores and backups

Nothing could be undone in 0.1: a bad `delete_where` and a deletion were final, and a backup needed every node stopped. The goal was
a restore of a million rows in 2 s and a copy in 5 s, with at most 10% more commit latency and requests. The figures are in
[the benchmarks](earlier-measurements.md#history). Only the chosen options were built; the others' numbers are estimates.

## Where records go

| Option | Requests | Why not |
|---|---|---|
| Keep the shared segments | None | A purge would have to rewrite other tenants' objects, and a replay reads a whole node's stream |
| Append them to the checkpoint's run | None | It keeps every checkpoint's run, with its inline merges, for the retention. At 25,000 commits/s, one copy of the data for 7 days is 71 TB, or $1,600 a month; one more PUT for each checkpoint is about $1,300. A live run would also hold expired records |
| One archive for all tenants of a node | One for many checkpoints | Erasure again, and checkpoints would wait for each other |
| **An object of their own; up to 64 KiB wait in the manifest** | Measured: 65 → 71 PUTs a second on a node, 9% of the bill | Chosen |

The margin is thin. A node with little load spends more of its PUTs on checkpoints, so its share should be higher; that was not measured.

## What names the history

Seven days are 20,000 checkpoints, too many for a manifest. A listing may be stale, and a chain takes one round trip for each link. Pages of
16 entries, folded like the digits of a counter, keep the manifest logarithmic.

Reference counts would have to be stored, and a restore brings old runs back, so an object's life is no interval. The orphan collection
marks and sweeps instead. It costs one LIST for 1,000 objects and one GET for 15 entries, after each opening and each expiry. Expiry therefore
runs eight times in a retention, and history stays up to a quarter longer.

The spacing and thinning of roots are [a later decision](history-faults.md#spacing-of-roots).

## Time

Times kept in the owner's memory would be lost with it, and records recovered from the tail would get the time of the takeover. A restore to
just before a crash would then omit acknowledged commits. So a record has a timestamp: 9 bytes and one copy, only with a retention.

## Restore

| Option | |
|---|---|
| A log record with the difference | Its size is unbounded |
| A log record that names a snapshot | Every replica, fork of the head, running merge and conflict check has to handle parts that vanish |
| **A release at the next position** | One CAS. Everything in memory starts again in the next epoch, by code that exists. Commits wait as for a move |

Request ids live in the same runs as rows. Rewriting them would take time in proportion to a day's commits. Instead the present runs
stay with every row dead, and the old runs get a request count of 0.

The model checker has this release and the tombstone that keeps a state: 945,233 states, and three mutations.

A name that is created again inherits the history. Dropping it is simpler, but an application that declares its schema at start-up would make
every deletion final within seconds. That leaked data, and was [replaced](reused-names.md).

## Idle tenants

Keeping them open costs memory, and reading all manifests periodically costs in proportion to all tenants. A reminder costs at most one PUT for each
release, and one LIST every 5 minutes for the cluster.

## Backup

Pins would need a token, a running cluster and two manifest writes for each tenant. Reading the tails without a seal needs only read access:
whatever precedes the first empty slot is committed. The backup builds those records into runs, so it is a database without streams, and
`lantern verify` needed no new mode.

A restored database must not reuse positions. The next era is not enough, because two restores from one backup would choose the same
one. The time in microseconds rises faster than any log.

## What failed

- The first backup listed the tenants once. Its tests failed on the simulator's stale listings, which hid a new tenant. It now lists again after
  the lag, and a restore reads a catalog.
- An abandoned copy was erased after six hours. Four of the first 150 simulated seeds found its objects 15 minutes after all tenants had been deleted.
  A running copy now renews a reminder of three minutes.
- A new tenant with a large schema stored its first root before its manifest, which a concurrent lookup could take for a lost manifest. Found by reading.
- An independent check found three more: `lantern verify` listed a fresh backup instead of reading its catalog; a tenant that the backup lacked started
  again at position 0; and a change above one request's memory blocked the feed.
- Two more failures were [the test's own](test-changes.md#the-retention-of-the-simulated-history). The second was the only failure in 1,959 seeds, with 8,227 restores and 2,581 copies.
