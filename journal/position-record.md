# An erasure never puts a name ahead of the clock

## Problem

A restore into a new bucket starts at the Unix time in microseconds. The erasure of a damaged tenant began the next era of 10¹³ positions, up to 116 days ahead of that clock.
If the bucket was lost before the next backup, nothing recorded the lead, and the restored name started below positions that clients had seen.

## Options

| Option | Result |
|---|---|
| The restore adds a margin | An erasure in the restored database adds another, which the next restore of the same backup cannot know |
| The tombstone takes the clock's position | It is the simplest, but a restore by a host whose clock is ahead, followed by a lost manifest, would repeat positions in an intact bucket. The model's `SkipPositionRecord` shows that with a clock that steps back |
| The clock, or the last known origin plus 10⁸, with a wait of up to 100 s | It assumes a commit rate and a clock error, and the wait exceeds the 20 s timeout of a deletion |
| **A position record, and a margin of 10⁷** | Chosen. The bound needs no clock and no rate, and the wait is at most 10 s from the claim |

A manifest write that passes a multiple of 5 million first raises `eras/<name>/position`, and `append` refuses a position more than 5 million after the checkpoint.
That costs two PUTs and a GET for every 5 million commits of a tenant, and a PUT for each restored tenant. An erasure waits only if the name is within 10 s of the clock, which means just after a restore or another erasure,
or if it is ahead. Without a manifest, it already waited 7 s for leases.

`tests/model/positions.rs` checks the rule with scaled constants: 2,591 to 28,531 states in each of four scenarios, each of which fails with one rule removed.
The first version of the test on real code failed because its bucket had no latency, so commits outran the clock.

## Limits

Earlier releases store no record, so the clock or the next era remains a lower bound of the tombstone. For what they wrote, an erasure without a manifest relies on
the store's clock having passed the name's positions, or on an era object. The earlier rule allowed an hour of clock error there; this one does not, for a name that an earlier release restored within that error.

An era object says only that the name is somewhere in that era. If such a name has no position record in that era and loses its manifest, the erasure must begin another era, and needs a backup afterwards as before.

## Test changes

`restore_starts_above_the_positions_of_a_repair_after_the_last_backup` was an expected failure, and now passes with the same steps.
