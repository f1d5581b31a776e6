# One ledger for a node's memory

## The problem

Version 0.1 counted request bodies, by `Content-Length`, and their parsed forms. `scripts/benchmark-isolation.py` with a
limit of 1 GiB showed what that missed. Each figure is one run; those of 0.1 are from a busy 32-core machine.

| Load | 0.1 | With the ledger | The change that addresses it |
|---|---|---|---|
| `scan_many_rows` | 6,648 MiB | 642 MiB | A query's budget draws from the ledger |
| `scan_uneven_stored_rows` | 1,365 MiB | 495 MiB | Blocks are reserved at their stored size before they are read |
| `leave_replies_unread`; forwarded | 8,076; 4,910 MiB | 499; 537 MiB | A reply is reserved until it is sent |
| `patch_many_large_rows` | 2,561 MiB | 615 MiB | Effects are reserved as they are written |
| `index_arrays_under_long_key` | 1,337 MiB | 437 MiB | A row drops duplicate keys |
| `index_names_under_long_key` | 3,491 MiB | 391 MiB | Large key sets are not kept, and are inverted in batches |
| `index_empty_rows` | 3,269 MiB | 525 MiB | A record counts by its rows, values and terms |
| `send_only_headers` | 20 of 20 commits refused | None refused | A body is reserved as it arrives |
| `patch_wide_row` | 3 of 12 commits in 10.5 s | All in 0.64 s | Patches of one row are combined |
| `delete_by_array_operands` | 12.9 s; other commits wait 6.5 s | 0.29 s; 65 ms | `$or` reads a path once, and only rows with an array's first scalar |
| `patch_cold_rows_by_filter` | Timeout at 20 s | 1.3 s | A commit's filters are prefetched concurrently |

## Decisions

**Requests are refused, and only builds wait.** A request learns its size as it runs, so one that waited would hold memory
meanwhile. Reserving the worst case of 256 MiB would admit one query at this limit. Neither alternative was built.
The cost: a burst of requests that each need most of a share can all be refused, as in `read_large_edges`.

**Stalls are detected for each reply.** A socket timeout misses an HTTP/2 stream without window, and closing its connection
would fail other tenants' requests behind a proxy. Replies above 128 KiB pay one more copy.

**An overtaken filter is revalidated.** Evaluating it again behind the gate blocked other commits for half of its
duration, in virtual time. That still happens with `$reachable`, or if a later commit writes a matching row.

## Wrong guesses

- Effects were reserved three times, for a doubled buffer and its copy. A node of 512 MiB then refused the largest legal
  commit. Spare capacity is not written to, so the factor is two.
- A build that exceeded the capacity was recorded in full, and neighbours' commits were refused. It now leaves a quarter of the free memory.
- A memtable counted towards its tenant's share. After a bulk load, 8 of 8 of the tenant's own queries were refused.
- The parsed form was thought to cover a filter. `$in` with two million values took 1,297 MiB, mostly for key ranges, which are now
  reserved. The script's load has 400,000 values, so that it fits.
- Reading resident memory every 10 ms, to purge the allocator near the limit, took 1% of a core. The interval now follows the free memory.

## Cost

The ledger's own functions had 0.4% of the samples of `perf` over a `lantern bench` run. At 4,000 commits/s on a quiet 8-core machine,
alternating runs gave 3,618, 3,562 and 3,623 commits a CPU-second before, and 3,389, 3,439 and 3,180 after, with equal median latencies.
The second build also had the CPU scheduler and the 10 ms sampling, so the difference is not attributed.

## Not reserved in advance

The tail that a takeover downloads, the gaps of coalesced downloads, connection buffers, and the parsed tree of the one row
that each query thread is projecting. Memtables and builds are estimates.
