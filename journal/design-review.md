# Review of the design before the release

A model that had not written the code read it for duplicated logic, dead code, names and crate boundaries,
and went through the known defects.

## Defects that stay

| Defect | Option | Verdict |
|---|---|---|
| A hybrid search with `limit_per` can return fewer than `limit` rows | Search again without the capped values, as a search with one side does | No. A fused score is defined by ranks among each side's `candidates`, so rows beyond them have none. The API page now says to raise `candidates` |
| A tenant with a damaged log cannot be deleted | A tombstone at the last readable position | Unsafe. Batches above it are never covered and pin their stream, and a recreated tenant reuses acknowledged positions |
| | A tombstone at the largest position in the segment directories | Safe for a damaged batch or blob, but not for a lost directory. It also lets a claimant delete without an open epoch, which the protocol model does not cover. Not built |

## Fixtures

The first fixture was said to have every kind of object. It lacked all that only a large tenant writes: a
dead-marks object needs 64 KiB of bitmaps, a second run object 16 MiB, and clustering 16,384 vectors. Checking
in tens of megabytes, or making six constants into options for one example, both cost more than the chosen
way: a patch lowered the thresholds for the build that wrote a second fixture of 60 KB, and the unpatched
code reads it.

## Duplicates and dead code

Of 70 pairs of places that share six lines, most were signatures, serde attributes, and lists of fields or
constants. A comparison of function bodies by token pairs gave 12 more candidates.

| Found | Done |
|---|---|
| The 14 mutations were listed in the log and in its model | The model includes the log's file |
| Two test harnesses had the same `wait_until` | One module |
| `Log::probe_stream` had no caller but a test | Removed |
| The Python clients' paging loops | Kept: one is a generator and the other an asynchronous generator |

## Hard failover cases on real processes

Each had a simulation test and a fault, but no test or documented command ran six of the faults unless
`--fault random` drew them.
`scripts/benchmark-suite.py hard-cases` now runs all. One run of a debug build on a saturated machine, at 300
commits/s, had no failed commit and no violation in 50,532. The worst tenant's next commit, in seconds:

| `kill` | `kill-successor` | `kill-three` | `kill-all` | `peer-partition` | `inbound-partition` | `bucket-partition` |
|---|---|---|---|---|---|---|
| 1.7 | 3.0 | 4.8 | 2.3 | 1.5 | 1.4 | 4.2 |

Only the simulation blocks the outgoing direction alone, and kills a successor before it serves.
