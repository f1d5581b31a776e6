# The owner refuses no query that its readers have the cores for

## Problem

At 80,000 commits a second, the largest tenant's owner refused 3,800 attempts a second at the gate `cpu`, and no node used more than 3.1 of its four cores.

The floor is no refusal until every node of the tenant has 0.25 s of work. Three nodes of one core showed the gap, with one tenant of 150,000 rows, 2,000 commits and 450 queries a second, and no retries.
The owner refused 8% of the queries while its readers used 75 to 88% of their cores.

## Causes

**Wrong guess.** I expected that the owner applied its gate before it chose a node. It does so only for bodies above 16 KiB, which the benchmark does not send, and that is unchanged.

| Cause | Change |
|---|---|
| A reader got at most 12 queries for each core, which was 40 ms of work. Whenever it applied records or loaded a checkpoint, the rest went to the owner, which had a third of its speed | The limit is also 0.25 s of work, as at the gate. The rate is the mean queue length divided by the mean latency |
| Before a reader served, the owner admitted the burst of one second: 443 queries, of which it executed under 100 a second. They stayed there when the readers became ready, and 51 timed out after 10 s | A query behind a backlog on the owner is hedged on a reader |
| The plan replaced a reader at once, although the next one still had to download the index | The former reader serves until all planned ones do |

I first took a reader's rate from its answers in the last 0.25 s. But the limit itself bounds that number, so by calculation it would not grow for periodic bursts. That version never ran.

## Measurements

The builds alternated on a machine that other work kept busy, so the capacity varied between the runs. The first two changes were measured together, and the third only in a test.

| Of 13,535 queries | Before | After |
|---|---|---|
| Failed | 379, 101, 8 | 0, 5, 0 |
| p50, ms | 20, 23, 15 | 21, 24, 19 |
| p99, ms | Infinite, 750, 193 | 261, 290, 205 |
| Commit p99, ms | 113, 118, 109 | 114, 115, 111 |

## What stands in the way

Queries that were refused now wait for up to 0.25 s. The run at 80,000 commits a second has not been repeated. Its readers apply 9,600 records a second each, so they may also have lacked CPU time.
A step from no load to more than the owner's capacity is still refused until the readers serve.
