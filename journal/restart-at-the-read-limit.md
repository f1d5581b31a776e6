# A restart at the bucket's read limit

Benchmarks at full size found that commits fail for a long time after all nodes restart on empty disks. `restart_on_empty_disks_meets_the_bound_at_the_read_limit`
shows it on virtual time. It first checks the same cluster without the limit.

The test allows 660 reads in 10 s for 120 tenants. A trace of the 21 s outage had about 1,400:

| Reads | Count |
|---|---|
| Manifests, by routers and by owners | 330 |
| Headers of slots, for seals and as probes of uploads | 290 |
| Segments and packs | 220 |
| Runs, for request ids, replays, header prefetches and queries | 430 |
| The member list, trims and end records | 130 |

**Tried.** [Without header prefetches](bugs/takeover-downloads-whole-indexes.md), and with whole small runs for commits while reads are throttled, the outage is 17 to 20 s. Even the reads that cannot be avoided are about 470, so a fix must remove nearly all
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
most of which guard against [a lost segment](lost-objects-end-a-stream.md).

Commits that are refused for lagging checkpoints after such a restart have no test. Nine simulated workloads with 30 to 120 tenants were tried. Those above 10 s
were so without queries too.

The tests of [the goodput of 145 commits a second](admission.md) and of [`reader-growth`](overload-scenarios.md) are described with those results.

**A later trace**, with eight successors and one sealer, still took 20.8 s. Its successful reads of existing objects were 250 of 120 manifests, 406 of runs, 208 of slots, 144 of 36 packs, and about 150 of the member list.
No tail was read before the sixth second, because each round of a seal's search waits for its most throttled read. One read of each manifest and run, the seals and the tails are about 540 reads, or over 8 s at this limit.
So ordering cannot meet the bound alone: a sole successor would have to read each pack once, and a seal would need fewer probes.

## The fix

The roofline is 66 reads a second after a burst of 66, so 10 s allow 726 reads. The store is never idle during the outage, so its length is the number of reads that precede the last commit, divided by 66.
The order among the necessary reads hardly matters, which is why shorter backoffs had gained so little. A trace by priority and key showed which reads had to go:

| Reads before the last commit, seed 1 | Before | After | Change |
|---|---|---|---|
| Headers of slots | 320 | 150 | The search starts at the end record, and probes 4 slots a round instead of 32 while reads are deferred. A restarted node asks no delegate, whose search it repeated after 1 s anyway |
| Warming, queries and the collector's manifests | 364 | Under 20 | They wait |
| Ranges of packs | 165 | 72 | A restarted node reads each of its 24 packs once |
| The member list | 153 | About 45 | A takeover from the process that this one has replaced needs no new list |
| Manifests | 120; up to 250 with other seeds | 120 | A request goes to the owner in the plan, and waits for a node that is restarting |
| Runs, for request ids | 120 | 120 | |
| Segments | 64 | 39 | None expires from memory before it is used |

The changes were built together, so the table gives each one's reads and not its seconds. The slowest commit took 17.8 s before, and now takes 7.9 to 9.3 s on eight seeds.

**What failed.** The first version deferred reads whenever a quarter of all reads was throttled. A burst of cold queries then deferred itself, and `cold_queries_finish_in_order_and_delay_no_other_tenant` answered
86 queries instead of 200. The second deferred reads only on a node whose own urgent reads were being throttled, and took 10.6 to 15.9 s: a node that had finished its takeovers, or waited for a single header,
warmed at full speed. So background reads yield on every node, and queries only to their own node's urgent reads.

**Standbys** save 12 of about 150 reads before the first searches in `standbys_shorten_the_first_searches_after_a_takeover`, since each search still reads its rows. That is 0.3 s at the test's limit, less than the
0.5 s that it requires and than the variation of the seal. Its three cases are 0.3 s slower to 0.7 s faster than without standbys. Only caching payload on standbys would close that, at four times their downloads.

**A slow link.** `tail_of_distinct_rows_is_short_enough_for_a_restart_of_all_nodes` then took 10.07 s with one seed. I blamed the gaps of packs, which are now read only while the store throttles, but the time stayed the same.
A restarted node had never seen its predecessor fail, so it sealed nothing until a request or the collector came. It now starts at once, and twelve seeds take 7.1 to 8.6 s. The test at the read limit then took 8.6 to 9.3 s on four seeds.

**Not changed.** The 27 probes after a possible end guard against a lost segment, and are half of the remaining headers.

## On an idle machine of 32 cores

Each row is one run of real processes on the `standard` bucket, before these changes. No request failed, and the checks found no violation.

| Fault | Slowest first commit | Slowest first query |
|---|---|---|
| 20 of 60 nodes are killed; 1,500 tenants, 200 commits/s | 1.7 s | 1.6 s |
| 10 of 30 nodes are killed; 300 tenants, 1,100 reads/s | 1.8 s | 1.8 s |
| `peak` on 15 nodes: the busiest owner loses the bucket | 4.6 s | 5.0 s |
| `peak`: it is paused | 3.2 s | 3.3 s |
| `peak`: one of three zones is killed | 2.2 s | 2.6 s |
| `peak`: all nodes restart on empty disks. The generator lagged, and one later commit took 13 s | 6.4 s | 8.1 s |

## A node that falls behind

After the changes of release 0.5.0, the test took 10.2 s. Over 32 seeds it had a median of 8.9 s, and 7 seeds exceeded 10 s, by up to 8 s. About 600 reads are necessary, which take 8.1 s.

In the slow seeds, one node's seal advanced by two or three reads a second. It is a chain of few reads, each of which backed off for up to 0.5 s, while another node had 40 reads waiting. After 4 to 5 s, the other nodes then read
60 to 115 manifests a second time, and in the worst seeds also searched that node's stream. I did not find what starts those reads.

| Change | Median, s | Seeds of 32 above 10 s | Slowest, s |
|---|---|---|---|
| None | 8.9 | 7 | 18.2 |
| No collection starts during a takeover at the read limit. I had blamed the collector | 9.1 | 4 | 19.2 |
| The log's reads back off for at most 40 ms, and background reads stay deferred throughout | 8.3 | 1 | 10.6 |
| The same with 160 ms | 8.5 | 2 | 16.1 |
| **A backoff ends after 5 ms for each read that waits on that node** | 8.2 | 3 | 19.7 |

The last one gives each node about the same rate of attempts, and adds at most 200 a second. The fixed 40 ms would multiply the retries of hundreds of manifests on a store that is already throttling, and its better tail may be chance.
In its final form the rule applies only once the store is at its limit. Then 15 of 16 seeds took 7.6 to 9.4 s, and one took 11.6 s. **So the tail is shorter, but not gone.**
