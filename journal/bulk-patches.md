# Bulk patches

## Problem

A `patch_where` logged whole rows. Changing the permissions of 10,000 chunks uploaded 42 MB to the log and as much again with the next
checkpoint. The tenant's later commits waited behind that record, and the limit of 64 MiB of effects capped a patch at about 15,000 chunks.

## Options

Only the last was built. The floor is the ids: about 20 bytes a row.

| Option | Log | Checkpoint | Takeover |
|---|---|---|---|
| Log rows without their vectors | 12 MB | 47 MB | Reads 10,000 vectors before the first query |
| Log ids, and rewrite the rows in `apply` | 0.2 MB | 47 MB | Reads 10,000 rows. 100,000 would overflow the memtable |
| Log ids, and keep an overlay on each run | 0.2 MB | a bitmap | Reads keys |

An overlay touches few places, because rows are read through one function, and filters, orders and groups through one dictionary type.
The dictionary of a patched path is rebuilt in memory, which costs time in proportion to the run and not to the patch. That is why a patch of
fewer than 128 rows still rewrites them. The number is an estimate, and the rebuild was not measured on millions of rows.

The row size limit seemed to require reading every row. Each run now stores the size of its largest row, which rules that out in nearly all cases.

## Result

One field of 10,000 stored chunks, on `lantern dev` with the `standard` profile, while another client overwrites one of them in a loop.
Three alternating runs on an 8-core machine:

| | 0.1 | Now |
|---|---|---|
| Uploaded by the commit | 41.6 MB | 0.15 MB, sent twice |
| Uploaded by the next checkpoint | 49.7 MB | 1 kB |
| Latency of the patch, ms | 948, 999, 1,192 | 56, 59, 53 |
| The other client's slowest commit, ms | 626, 673, 807 | 54, 70, 90 |

## An outcome that depended on checkpoints

The copies of patched rows in memory counted as effects. One boolean on 100,000 rows of 500 bytes came to 98.9 MB and was aborted, but
committed after a checkpoint. Likewise, with 32 unmerged entries, 128 rows of 540 kB were rewritten and exceeded the limit.

Not counting the copies would let one transaction parse the memtable once for each of its operations. Overlays on memory parts would touch
every scan of the memtable. So such a transaction now waits for one checkpoint and is evaluated again; only the rows that it wrote itself count.

A merge indexed patched rows 4,096 at a time whatever their size, and kept each compressed row in a buffer of its uncompressed size. Batches
are now 8 MiB by the run's size section: a merge of 100 rows of 900 kB needed 90 MB for one read, and now fits an account of 20 MB.
