# A restart at the bucket's read limit

Benchmarks at full size found that commits fail for a long time after all nodes restart on empty disks. `restart_on_empty_disks_meets_the_bound_at_the_read_limit`
shows it on virtual time, and is expected to fail. It first checks the same cluster without the limit.

The test allows 660 reads in 10 s for 120 tenants. A trace of the 21 s outage had about 1,400:

| Reads | Count |
|---|---|
| Manifests, by routers and by owners | 330 |
| Headers of slots, for seals and as probes of uploads | 290 |
| Segments and packs | 220 |
| Runs, for request ids, replays, header prefetches and queries | 430 |
| The member list, trims and end records | 130 |

**Tried.** [Without header prefetches](takeover-downloads-whole-indexes.md), and with whole small runs for commits while reads are throttled, the outage is 17 to 20 s. Even the reads that cannot be avoided are about 470, so a fix must remove nearly all
others: the second read of each manifest, the probes, and the reads of queries and collections.

**Tried next: commits before all other reads.** The store throttles every priority alike, so one read of a seal was retried for about 8 s while others succeeded. Each variant ran on seeds 1 to 4:

| While reads are throttled | Slowest commit |
|---|---|
| No change | 18.9 to 21.0 s |
| The log's reads back off for at most 80 ms | 18.0 to 20.3 s |
| That, and all other reads for at least 160 ms | 16.4 to 20.1 s |
| Warming and collection wait up to 10 s | 15.1 to 16.2 s |
| That, and the log's short backoff | 13.8 to 16.7 s |
| Both, and every query is refused | 12.0 to 15.4 s |
| All three, without optional probes, and with lower thresholds | 14.9 to 18.4 s |

None meets the bound, so none was kept: they would refuse warm queries, and delay the warming that ends an overload. In one trace, the seals alone read about 260 slot headers,
most of which guard against [a lost segment](../lost-objects-end-a-stream.md).

Commits that are refused for lagging checkpoints after such a restart have no test. Nine simulated workloads with 30 to 120 tenants were tried. Those above 10 s
were so without queries too.

The tests of [the goodput of 145 commits a second](../admission.md) and of [`reader-growth`](../overload-scenarios.md) are described with those results.

**A later trace**, with eight successors and one sealer, still took 20.8 s. Its successful reads of existing objects were 250 of 120 manifests, 406 of runs, 208 of slots, 144 of 36 packs, and about 150 of the member list.
No tail was read before the sixth second, because each round of a seal's search waits for its most throttled read. One read of each manifest and run, the seals and the tails are about 540 reads, or over 8 s at this limit.
So ordering cannot meet the bound alone: a sole successor would have to read each pack once, and a seal would need fewer probes. Nothing was built.
