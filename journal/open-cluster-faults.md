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
others: the second read of each manifest, the probes, and the reads of queries and collections. That was not attempted.

Commits that are refused for lagging checkpoints after such a restart have no test. Nine simulated workloads with 30 to 120 tenants were tried. Those above 10 s
were so without queries too.

The tests of [the goodput of 145 commits a second](admission.md) and of [`reader-growth`](overload-scenarios.md) are described with those results.
