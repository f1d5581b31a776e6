# A new holder never gets replaced runs

**Problem.** Cursors, pages of searches and pins shared one snapshot for each position, and kept the oldest. A `compact` changes the runs but not the position, so model testers extended the life of erased rows with ordinary queries.

| Option | Verdict |
|---|---|
| `compact` always takes a position | Rejected. It changes the position that every `compact` returns, and misses the cleaning of a copy and the sharing at 32 positions |
| Cursors name their runs | Rejected. It changes the cursor's format, and `at_position` has no field for them |
| A position keeps its newest view | Chosen for cursors and searches. Their results are the same on any runs, so older cursors continue on the new view, and even release the old runs early |
| A new pin replaces the snapshot of its position | Rejected. A running copy or restore reads the objects of that pin, which would be deleted under it |
| The manifest has two snapshots at one position | Rejected. Release 0.4.0 would keep one of them, and lose the other's pins |
| A new pin takes the next position | Chosen for pins. It needs no new format, and happens only while a pin from before the last `compact` is at the present position |

These options were compared by reading; only the chosen ones were built.

**The check.** `markers_leave_the_bucket_and_the_caches_by_their_deadlines` erases markers amid random pins, queries, changes of the retention, crashes and drains. It computes each deadline from `retained_by` alone,
searches the bucket and the disk caches at that time, and then runs `verify`. Its first version used two nodes in all runs, whose probes tripled the cost, and required every marker to be visible, although compression hides some.
It is a simulated test of the node and not a part of `lantern-simulation`, whose faults have no bound that a deadline could allow for.
