# Overlapping the checkpoints of a bulk load

**Problem.** An import used 75% of four cores. A checkpoint ends with uploads and a manifest write, and the memtable is full meanwhile, so neither builds nor commits ran. [A larger memtable](build-pacing.md) had not helped.

| Option | Verdict |
|---|---|
| Analyze the waiting rows during the gap | Not built. The scheduler has no class that runs only on idle cores, so that work would be finished before the gap |
| Store runs from full memory parts, as a freeze does | Not built. The next checkpoint would have to wait for all of them, and then build the remainder |
| **Start the next checkpoint's builds once commits wait** | Chosen. `checkpointer/flush.rs` has the design |

## Measured

`scripts/benchmark-merges.py import` loaded 400,000 rows into a node of four cores, with four variants side by side on an idle machine. Each import took 11 to 14 s, and no commit was refused.

| | Rows/s | Cores of 4 | Most runs |
|---|---|---|---|
| Before | 30,000, 29,800 | 2.90, 2.93 | 15, 13 |
| [Cheaper builds](inherited-quantizers.md) alone | 30,400, 32,500 | 2.76, 2.93 | 13, 12 |
| And overlapping | 35,400, 34,300, 35,600, 34,800 | 3.24, 3.18, 3.35, 3.32 | 19, 22, 17, 18 |

The goal was 3.6 cores, and it is missed. I expected equal checkpoints, but they fell into a cycle of about 250, 150 and 90 MB, and the largest seems to get no head start. Merges also fall further behind.

## Searches during the load

The same imports received 20 hybrid searches a second, about 240 in each run.

| | Rows/s | Search p50, ms | p90, ms | Refused searches |
|---|---|---|---|---|
| Before | 30,600, 32,600 | 207, 292 | 776, 776 | 1, 4 |
| Overlapping | 32,600, 36,600 | 314, 278 | 1,168, 938 | 22, 14 |
| And rows prepared on several cores | 36,200, 34,900, 35,300, 35,400 | 207, 300, 185, 297 | 1,077, 1,197, 588, 1,574 | 16, 22, 2, 23 |

**My wrong guess** was that searches waited for the single task that analyzes new rows. Several tasks changed nothing, so the commit "Prepare the rows of a bulk load for searches on several cores" was reverted.
Searches were refused more often with overlapping, so a tenant that is being searched no longer overlaps. That last variant was not measured. Searches during a bulk load remain slow, and the cause is not traced.
