# Standbys

**Problem.** A successor started with an empty cache. With 40 million chunks, the first queries of 200 tenants and the downloads behind them used up
the bucket's read limit, and one tenant waited 62 s for its first answer ([cold-takeover.md](cold-takeover.md) has the earlier attempts).

## Decisions

| Question | Options | Choice |
|---|---|---|
| How a standby learns of new runs | Reading manifests would cost 3,000 GETs for each poll of all tenants. A push by the owner needs state for each standby, and repair after a lost message | It polls each owner once a second with the checksums of its checkpoint states |
| Where the bytes come from | The owner's cache saves the GET, but adds to the upload of the busiest nodes | The bucket: one GET for each small run, or each 4 MiB |
| How its copies survive eviction | CLOCK evicts what is never read, which describes a standby's copies. Reordering the queue, as 0.1 did, does not help once every other file has been read | The warming task names the objects to retain, up to 92% of the cache |
| What is downloaded first | Indexes first, strictly: after a takeover, the new standbys' indexes would precede the payload that queries are missing | Space goes to indexes first, and downloads to what is being queried |
| Routers with different plans | A node could redirect to the standby in its own plan, but two plans could then redirect in a circle | Whoever is asked takes over, and the manifest decides. The loser's cache is wasted |

Only the choices were built; the other options were rejected by reasoning.

## Measurement

`cargo run -p lantern-node --example takeover_queries` crashes one of 15 nodes on virtual time. It owns 28 tenants of 3,000 chunks, with 238 commits/s
and 23 hybrid queries/s. The links (29 MB/s), the tail (155 segments) and the read limit (786 a second) are a seventh of the usual too. The first three
columns cover the 10 s after the crash. Ranges are of three seeds, and no request failed.

| Build | Query p50 | Slowest query | Slowest commit | Query p99, 10 to 30 s |
|---|---|---|---|---|
| `d6625f1`: three cold successors, and spreading | 1.2 to 2.1 s | 7.5 to 8.5 s | 1.7 to 1.8 s | 144 to 146 ms |
| Standbys on 14 nodes | 2 ms | 4.2 to 4.5 s | **4.5 to 4.6 s** | 2 ms |
| Standbys on 6 nodes | 2 ms | 2.3 to 2.7 s | 2.5 to 2.8 s | 2 ms |
| `2f868f2`: standbys on 14 nodes, with only the index | 2 to 41 ms | 4.6 to 5.2 s | **4.6 to 4.9 s** | 2 ms |

The middle rows, and the other figures on this page, predate run format 2, so a standby had all of each tenant.
Before the crash, the standbys added 3 to 4 GETs a second, or about 1 with the usual tail bound, under which tenants checkpoint less often.

**The cost is in the tail.** Every standby reads all of it, and under this limit that delays the first commits. The scaled model overstates it: the
log of each node with tenants reads about 50 times a second, which is not scaled, so 14 of them take 88% of the limit. With the usual read limit and a tail
of 770 segments, the slowest commit took 2.1 to 2.5 s with 14 successors, and 2.0 to 2.1 s with 3. A full tail on a busy bucket will be worse than that. The standbys stay
on all nodes, because six would each get a sixth of the load and of the payload to download. A cap of 16 keeps a cluster of 60 from making 70,000 GETs.
The real fix is a tail from which a node can read only its own tenants.

## Real processes

`lantern bench customer --rate 3000 --preload 300000 --tenants 300 --duration 80 --fault kill` ran on four nodes that shared 8 cores, with 2 GiB caches and
1,834 reads a second: three seeds, alternating with 0.1. No request failed, and every audit was clean. The builds differ in much besides standbys.

| | 0.1 | `c5e1889` |
|---|---|---|
| Tenants of the killed node | 129 to 145 | 85 to 94 |
| Slowest tenant's first commit | 2.0 to 2.1 s | 2.2 to 2.5 s |
| Slowest tenant's first query | 2.1 to 2.5 s | 2.1 to 2.6 s |
| GETs a second | 362 to 364 | 368 to 385 |
| Downloads | 11 to 14 MB/s | 44 to 58 MB/s |
| Node CPU | 1.8 to 2.0 cores | 2.1 to 2.2 cores |

At this size, on loopback, a cold takeover is no problem, so these runs show only the cost of copying whole runs. The cost of copying only indexes is not measured.

## What failed

- The first test of the gain used 12 tenants of 1.5 MB and a limit of 40 reads a second. Its first searches took 142 ms with standbys and 178 ms without: tenants
  that small are never slow. The suite now requires that no block is missed after a takeover, and the timing is in the benchmark.
- With links of 6.6 MB/s, 55 commits/s and standbys turned off, 576 queries failed in the 30 s after the crash (one seed; none with standbys).
  Spreading is gone, so queried tenants that have no standby at all stay on three successors until the planner moves them. That needs the loss of
  an owner before its tenants' standbys were planned, or together with most other nodes.
