# Shards for a tenant whose index exceeds one cache

## Problem

Cache homes spread a tenant's payload, but its owner and each reader needed the whole index. With 400,000 rows on 12 nodes and an index of 1.6 caches,
26% of the queries failed and the median took 1.2 s. The nodes made 460 GETs a second while half of all cache space was free.

## Roofline

A chunk has about 1 KiB of index, so 50 million have 50 GiB, and 15 caches of 23 GiB hold that twice with space for most of the payload. A hybrid query needs
three rounds to every shard and up to three to a few of them. With 10 shards that is about 45 messages, or 13,500 a second at 300 queries/s. At 30 µs each, they
take 0.4 of the owner's cores. A bitmap of all dead rows has 6 MB, so it cannot be part of a message.

## Decision

The tenant keeps one log and one owner. The planner puts each large run in a shard with two holders, and the owner sends them the phases of the
[part searcher](part-searcher.md). Only the first option in each row of this table was built; the others were rejected by reasoning.

| Question | Choice | Other options |
|---|---|---|
| How does a holder get the state of a position? | Each request names the schema, the overlays and the dead rows by content hash, with the dead rows as a difference from the last acknowledged bitmap | A holder could follow the log as a reader does. It would then need the key tables of all runs and every record, and snapshots of past positions. With hashes, a holder has no position, epoch or incarnation to get wrong, and pins and cursors need no code |
| What does a holder keep between phases? | Nothing | A session would save the second lookup of the postings and two evaluations of the filter. But it needs expiry and memory accounting, and a hedge or a failover would have to rebuild it. Without it, a retry is the same bytes to another node |
| Who caches the payload? | The cache homes, as before | The first holder could. That saves one hop for exact vectors and rows, but ties 80% of the bytes to the sizes of whole runs, and would be a second mechanism for the same job |
| Who assigns runs? | The planner, with a list of keys for each shard | Rendezvous hashing needs no state, but 8 runs with two copies on 16 nodes put three on some node in most draws, which overflows its cache |
| How do scans, traversals, commits and merges read a sharded index? | On the owner, with blocks from the holders, through the path that cache homes use | Phases for each operator would be faster for large scans. They are more code, and the block path is needed anyway as the last fallback |
| When does the owner stop waiting for both holders? | When neither has answered a poll for 2 s | A fixed timeout would make the owner repeat every long phase, such as an exact search, for all shards at once |
| Do sharded tenants have readers? | No | A reader would need the whole index, or be a second coordinator. The owner's work for a query is small, so that can wait |

## What went wrong

The design assumed that runs are small beside a cache. The first measurement showed one run of 1,342 MiB for the whole tenant, with three caches of index, because runs may
have 8 GiB and the loader had a larger cache than the nodes that searched. Shards of whole runs would have done nothing there. Two rules followed:

- Once a tenant exceeds one cache by a quarter, its merges write no run larger than a cache. At full size that changes nothing, since caches exceed 8 GiB.
- A run that is too large anyway is assigned by object. The holders of its first object search it and read the other blocks from their holders. Splitting such
  a run by a merge would give faster searches, but only after minutes, during which queries would fail.

A test that expected no cache miss failed on runs of 260 KB. Objects of up to 512 KiB are downloaded whole, so each holder also cached the payload. I first blamed the page size.

On 22 nodes, some caches lacked 20 MiB while others were 40% empty. Cache homes have equal shares of the payload, but some nodes held one shard and others two. The number of
shards now gives each node at most one, or else two. That also takes 7 shards instead of 10 for 50 million rows on 15 nodes, and so fewer messages. Only the planner's tests measure this rule.

## Figures

All runs shared 4 cores of a machine with a load average of 100 to 170, so their latencies and CPU times say little. They precede the rule above.

One tenant had 300,000 rows, with 1,350 MiB of runs and 300 MiB of index. Twelve nodes with caches of 100 MiB got 30 hybrid queries a second without retries. All caches
together were smaller than the tenant, so both versions read payload from the bucket. The versions ran alternately.

| | Queries answered | p50 | p99 | GETs a second | Downloads | Cores |
|---|---|---|---|---|---|---|
| Without shards | 55%, 47%, 97% | 1,501 ms, failed, 243 ms | failed | 520, 480, 332 | 76, 74, 60 MB/s | 0.9 |
| With shards | 100%, 100%, 100% | 213, 194, 217 ms | 678, 418, 814 ms | 291, 284, 278 | 7, 5, 6 MB/s | 1.4 to 1.5 |
| With shards on 22 nodes, once | 100% | 81 ms | 295 ms | 38 | 1 MB/s | 1.9 |

`corpus` with 200,000 rows, 200 commits/s and 40 queries/s on 15 nodes had no failed request when the owner was killed. The first commit and query after the kill took 1.4 s, the recall
was 1.000, and the audit was clean. At 80 queries/s the 4 cores were saturated, and 3 of 2,366 queries failed after their retries.

**A query is expensive at this scale.** The nodes took about 2 cores for 40 queries/s, and only a quarter of the profile was the phases on the holders. The I/O threads took 53%, mostly for
wake-ups and HTTP/2, with no large item. My estimate of 30 µs a message was therefore too low, at least for 15 mostly idle processes on 4 cores. The number of messages does not grow with the rows.

### The model of `corpus` at its rates

Each row is one run of 120 s with a million rows on 8 cores, which other work shared. Both had a recall of 1.000 and a clean audit.

| Each node | Commit p99 | Failed commits | Failed queries | The nodes' cores | Largest resident memory |
|---|---|---|---|---|---|
| `--cores 1`, the default on 8 cores | 2,261 ms | 1 of 239,397 | 50% | 5.2 | 1.26 times the limit |
| `--cores 4`, as at full size | 112 ms | 0 | 19% | 7.0 | 1.15 times |

The first is limited by the owner's one core, and the second by the machine. So 8 cores answered about 245 of the 300 queries a second, and the model's latency on enough cores is unknown.

## Not done

- `corpus` has not run at full size, nor has its model on a machine with enough cores.
- The vector side and the text statistics could share their first message, which would save a third of the broadcasts, but the text side would then wait for the vector scan.
- Merges still run on the owner. Its load rate is bounded by that: one node indexed 4,500 to 6,200 rows a CPU-second, so 4 cores cannot load 50,000 rows a second.
