# Warming follows merges early, and small runs late

## Problem

With unchanged roles, warming at full size needs about 235 MB/s by arithmetic, for 100 MB/s of commits. Cache homes must download each payload object of a large tenant once, which is the floor.
Standbys also downloaded the index of every run, although most small runs are merged within minutes and a standby is read only after a failure.

Warming also came too late. A node learned of a run from the next checkpoint, after queries had begun to read it. At full size, 17% of the slow queries waited longest for a GET, and three quarters of those were in the three largest tenants.

## Decisions

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Which runs a standby skips | The smallest, up to an eighth of the tenant's index and 32 MiB | Those younger than a minute. A typical tenant checkpoints once a minute, so only the busiest tenants have such short-lived runs |
| How a merge's output gets warm | The owner lists each object when it is uploaded, and homes and readers download it while the merge runs | The installation waits for the homes. A slow home would then delay merges, and so commits |
| The second between a checkpoint and its download | A reader asks the owner, which has just written those blocks | The reader serves its old checkpoint until all homes are warm, which needs their acknowledgements |

The owner also keeps a running merge's objects in its cache now. Before, only their indexes were protected, and only for 5 s.

The first fallback to the owner applied only after a remote home had missed. Its test still counted 36 misses, which ended when a reader that is itself the home also asked the owner.

## Measurement

Six nodes in three zones shared four cores, with 120 tenants, 120,000 rows, 900 commits/s and caches of 230 MiB. Each build ran once, from 40 s after the preload, for 60 and 90 s.

| | Downloads of all kinds, MB/s | Query p99 |
|---|---|---|
| Before | 7.6 | 185 ms |
| With these changes, [row files](row-files.md), a [steady plan](steady-plan.md) and faster queries | 4.4 | 75 ms |

The commits are about 3.6 MB/s. The nodes' debug log attributes 1.5 MB/s of the 4.4 to homes and readers, 0.9 to standbys and 0.55 to moves, which had not ended so soon after the start.
**The gain of each change by itself was not measured**, nor the cost of a lagging standby in a takeover at full size.

In this model, no request failed through a crash, a pause, a bucket partition, a rolling restart and the loss of a zone, with either build. Nor did one fail in the new build when a zone was
away for 75 s, with caches of 200 MiB and 600 reads a second. Its nodes got 86 tenants' roles back.
