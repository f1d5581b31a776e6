# What a query reads from the disk cache

## Problem

At full size, `customer` had no failed query, but its p99 was 79 to 199 ms against an aim of 30. Queries took 42% of the nodes' CPU time. Of the slow ones, most waited in the stages `vector` and
`traverse` of the three largest tenants, without a bucket read. The profile of all fifteen nodes showed why:

| Share of the nodes' CPU time | |
|---|---|
| Loading pages of fine codes that were not resident, and evicting others | 4.5% |
| Reading rows and exact vectors, with their decompression | 6.5% |
| Term blocks that were not resident | 1.5% |
| Handing reads of the device to other threads | 1.6% |
| For comparison: scanning vector codes; BM25 with its document frequencies | 5.5%; 5.7% |

A query made 120 reads of the disk cache. Each batch of fine codes with one page outside the kernel's page cache waited for the device, and a query has ten or more batches in sequence.

## Roofline

A query has to read only its 10 to 15 result rows from the disk cache, in one round. Everything else fits into memory: the largest tenant's 6.5 million stored rows have 1.0 GB of coarse codes and 2.5 GB of fine ones.
But resident tables had two thirds of 30% of the memory limit, which is 2.4 GB. The last third held mostly rows that nobody read again. Meanwhile the ledger, with 7.1 GB, held 0.1 to 0.7 GB at the median and at most 1.3.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Where does more memory come from? | A larger fixed share, and a smaller ledger; the ledger evicts cached values before it refuses; the cache follows the ledger's size | The last. A smaller ledger would lower the documented limits of a request. Eviction inside a reservation would put up to 0.1 s on the commit path, and would not act on confirmed data, which is never refused |
| How much may the cache borrow? | All that is free; 20% of the limit | 20%, while the ledger holds at most 20%. The nodes' resident memory was 3 GB above their live memory, so more would reach the limit. The ledger can gain another 20% within the 100 ms between two checks |
| Which rows enter the memory cache? | All; none; those that are read twice | The last, for blocks from the page cache. A row from the device, a home or the bucket still enters at once. Resident tables may now take five sixths of the cache |
| How does a result row get from the rerank to the reply? | Through the block cache; read only its vector first; keep the row in the request | The last. I first built the second. It saves the insertion, but the device reads only the pages that are asked for, so a fifth of the rows would have waited for it twice |
| Who decodes a new run? | Its first searches; a background job after it is installed; its build | The build, if the tenant was searched in the last 10 s, and a reader before it switches to a checkpoint. A job of the query class would wait behind an overload of queries, and would race with the first searches |

Two smaller changes concern the device. A caller now awaits the blocking thread itself, where a task on an I/O thread used to watch the timeout. And a cache home tried no further block after the first one that was
not in the page cache, so it read the others one after another. A refused `preadv2` with `RWF_NOWAIT` starts the I/O, so trying all blocks first makes those reads parallel.

## Measurements

One node with 500,000 rows in 100 tenants and `--memory-limit 1200MiB` has about the memory for each row of the full size. It took 1,667 commits and 150 queries a second, in one run of each build, on a machine too loaded for latencies.
The second build had the first three decisions and the kept rows, and borrowed 20% under any limit.

| | Before | After |
|---|---|---|
| Reads of the disk cache for each query, those of merges included | 136 | 66 |
| CPU µs a query for loading pages of fine codes | 342 | 24 |
| CPU µs a query for term blocks | 98 | 72 |
| Resident memory, as a share of the limit | 90% | **99%** |

The last row showed a mistake. Code, stacks and the allocator took 0.5 GB there, so the node stayed above the 90% at which it returns every free page to the kernel. A margin of 512 MiB in the ledger was not enough either:
in the eight-node model, with 2,500 MiB, the nodes' peaks averaged 97% of the limit, and **one reached 116%**, above the promised 115%. I had let the cache shrink gradually as the ledger grew. But evicting a part of its
small values probably frees few whole pages of the allocator, and large buffers cannot use the rest. So the cache now borrows all 20% or nothing, only with a margin of 1 GiB, and is emptied when it has to return them. A node below about 3 GiB
borrows nothing, which includes both of these models. At full size the ledger never came near the 20% that would empty the cache. With a limit of 4 GiB, a cache that was full at 50%, and then a ledger that unfinished
bodies filled to 59%, the peak resident memory was 87% of the limit, in one run.

With 2,200 MiB, where everything fitted before too, reading rows took 299 µs a query instead of 373, and the whole query as long as before, within the noise. Decoding new runs and the changes for the device were not measured alone,
since the development machine reads everything from its page cache.

## The tail of the eight-node model

One run on an idle machine logged the queries above 20 ms, and changed the nice value of the query threads every 15 s. I expected queries to wait in the kernel behind builds, whose threads have four times their weight.

| Nice value of the query threads | 9, the default | 3, as for builds | 0 |
|---|---|---|---|
| Their wait for a core, in seconds a second | 2.0, 1.9, 2.1 | 1.5, 1.4, 1.6 | 1.4, 1.3, 1.7 |
| Logged queries of 20,000 | 185, 220, 188 | 153, 414, 504 | 179, 207, 764 |

That wait is 1.5 ms for each query, and an equal weight removes a quarter of it, but it is not the tail. In calm windows about 1% of the queries took 20 ms. In the others, all nodes had queries of 50 to 300 ms at the same time, also on
tiny tenants, without a cache miss or a wait in the queue. The run's p99 was 180 ms. The nodes and the simulated bucket share one disk, so those queries probably waited for it, either for pages or for the journal, which the first read of a
new file updates with its access time. Cache files are now opened without access times. **That change was not measured.**
