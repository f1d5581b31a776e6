# Cache homes

## Problem

A query returns ten rows from random positions of the payload. For a tenant larger than its owner's cache most of them are GETs, so a few
hundred queries a second use up the bucket's read limit. The planner already named homes, but nothing read from them.

## Result

One tenant of 1.19 GB, three times a cache, on ten nodes that shared 8 cores. Seeds 1 to 3 of `f6331a2` alternated with a temporary switch that made nodes ignore homes.

    lantern bench customer --nodes 10 --tenants 1 --preload 200000 --rate 300 --query-rate 200 --warm-up 35 --duration 20 \
      --request-timeout 5 --skip-audit --profile-settings '{"max_reads_per_second":1834}' --node-flags=--cache-limit=378MiB

| | Without homes | With homes |
|---|---|---|
| Failed queries | 59%, 52%, 49% | 0 |
| Query p50 | 5 s or a timeout | 6.5, 6.5, 6.6 ms |
| Query p99 | Timeout | 15.1, 39.9, 14.3 ms |
| GETs a second | 2,059, 2,025, 2,013 | 74, 75, 73 |
| Commit p99 | 118, 114, 118 ms | 119, 116, 113 ms |

Every reply was checked, and none was wrong. The runs are short, use loopback, and begin after the merges that follow the preload.

The first attempt kept the benchmark's scaled read limit, which at this commit rate is 66 a second, with 340 MiB caches and 15 s of warm-up. 44% of the queries
failed with homes, and all but two without. The likely cause, not confirmed, is that queries precede warming, so homes stay cold while misses exceed the limit.

## Options

Only the chosen options were built; the others were rejected by reasoning, not by measurement.

| Question | Chosen | Rejected |
|---|---|---|
| A home lacks a block | It says so, and the requester reads the bucket | The home reads the bucket. A slow home then looks like a slow GET, so no short timeout is possible |
| A home is slow | After 30 ms the bucket is asked too, and the first reply counts. There is no state | A timeout and a suspension. A requester that lacks CPU time would suspend all homes and exceed the read limit |
| Verification | On both sides. The requester's covers object and offset; the home's lets it replace a corrupt file | The requester alone: the home would send the corrupt block for ever |
| Batching | A task spawned on the query's own pool, which runs after the query's poll | A timer, which adds at least 1 ms to every round trip |
| A merge's output | The owner keeps the newest 5% of its cache, and homes download it after the checkpoint | Sending it to the homes, which doubles the owner's upload outside the bucket's congestion control |
| Connections | Chosen by channel: probes, small messages, large messages, query blocks, merge blocks | By request size, as before: a request for 4 MiB of blocks can be as small as a probe |

## Failures

- A test that a merge reads nothing from the bucket found one GET. The first guess was that the merge's small runs, which hold index and payload
  in one object, had filled the disk. Counting them towards the 5% was right but did not help. The cause was the eviction order: a read of a retained
  index set the reference bit of the whole file, so its unretained payload outlived a checkpoint's new run. Such payload is now evicted first.
- Homes hold equal shares. For a tenant of three caches on six nodes, the owner and the standby would need 0.7 + 0.38 caches. Nodes with the index
  are now not homes if both would exceed 70% of a cache. Only a planner test covers this; the runs above precede it.
- Scenarios in `lantern-simulation` were dropped. With caches of 16 to 256 KiB, homes served at most 2 blocks in 20 s, so their faults tested nothing.
  The fault tests are in `lantern-node`'s simulated cluster, with rows of 10 KB.
