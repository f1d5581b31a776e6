# Commits wait for checkpoints on a slow link

## Problem

The tail bound only requested checkpoints, and segments outrank those. [Two earlier attempts](bugs/saturated-link-leaves-the-tail-unbounded.md) to refuse commits failed, because they refused loads that the link could carry.

## Decisions

| Question | Options | Choice |
|---|---|---|
| When is the bound enforced? | Always; while uploads look congested; while the link is slow | The last. The capacity of a fast link is only a lower bound, and latency also rises with a slow store. [Transfer progress](transfer-progress.md) gives the time in which the link delivered a body, which the store does not affect |
| What is counted? | Memtables; the records that this node has appended | The latter, so a successor's first commits never wait for a checkpoint of the recovered tail |
| Who waits? | Credit for each tenant with an allowance for quiet ones, as the design review proposed; a headroom | A tenant must leave an eighth of its own uncovered bytes free. That needs no state, and the sum is never exceeded |
| What if the limit falls below the tail? | Stop all commits; follow gradually | The limit falls by half of the bytes of each checkpoint, so commits get the other half |
| How does a release converge? | A delay of 2 s; a limit on growth | Each round lets the tail grow by half. That also works when the CPU is the limit |

## What the first version missed

All figures are from virtual time, with two nodes, a challenge, and one successor. Loads are shares of the link's rate.

| Change | Case | Before | After |
|---|---|---|---|
| Pacing alone | 8 tenants at 37% | | A takeover of 15.3 s |
| No repeats above a quarter of the link, packs at half of the limit, a limit of 80% of the download, and short inline merges | The same | 15.3 s | 9.9 s |
| The same changes | The slowest commit of 200 tenants at 37%, on three nodes | Over 3 s | 0.3 s |
| One tenant's checkpoint starts at three eighths of the budget on every link, since a link counts as slow only after its first large upload | The slowest commit of one tenant at 37% | 4.0 s | 0.4 s |
| A limit of 70%, less the covered records in unpacked segments | 8 tenants at 37% | 9.9 s | 9.3 s |
| Long merges wait while the link is saturated, and the sections of a dominant tenant are not packed | Failed commits of a tenant with a retention at 33% | 101 | 0 |

I had expected a bound on uncovered records to be enough. A successor also reads the covered records and the repeated sections of every unpacked segment, and there it read 4.4 MB for 1.6 MB of records. The repeats had also caused the congestion
that stopped the packs. The changes of one row were not measured separately.

A link carries commits at 33 to 45% of its rate for many tenants, and up to 60% for one.

On the `standard` profile, `node_share` has the same commit latency (p50 59 ms, p99 100 ms) and the same bill ($0.186 a million) before and after, in one run each. So has `flush_policy` (p99 100 ms, 818 PUTs a second).

## Many runs

A commit with a precondition needs the header of each run of its tenant, and a read takes at least 16 KiB. Eight tenants on 4 Mbit/s, which stand for 200 on 100 Mbit/s, had about eight runs each under overload. Their 1.5 MB of
pages took 3 s, and the takeover 10.2 to 11.7 s. 200 tenants on 64 Mbit/s took 10.2 s under overload. I tried to subtract the headers from the limit. That gave 8.5 s there, but
more checkpoints make more runs: the eight tenants got worse, and 200 on 32 Mbit/s got refusals at 37%. It was withdrawn. The case needs smaller reads of headers or fewer runs, which were not tried.
The grid passed four of six new seeds. The other two missed the bound with 24 tenants on two nodes: 10.6 s at the link's whole rate, and 10.9 s at 37%. Neither was traced, so the budget has too
little margin for many tenants after a challenge. `takeover_of_many_runs_after_a_challenge_meets_the_bound` is expected to fail.

## A link that has just become slower

A commit with a filter depends on every uncovered row, and only a checkpoint indexes them. So after a failure at the moment of the slowdown, the successor downloads the whole tail at the new rate. That tail was written before any node could
know that rate. No estimator helps, and the only protection is to keep the tail within 4 s of the slowest link at all times, which is 50 MB at 100 Mbit/s.

Such a fixed bound is possible, but it breaks other goals on every fast link:

| Load | With a fixed bound |
|---|---|
| One tenant at 20,000 commits a second of 4.7 kB | Its checkpoint may take 1.9 s, in which 180 MB arrive. With 50 MB for both the running checkpoint and the new records, it would be paced. So would every bulk load |
| A node's share of the peak | With a bound of 75 MB, which is still too large, `node_share` makes 6.1 checkpoints a second instead of 1.7. Commit p99 rises from 100 to 107 ms, and the bill from $0.186 to $0.196 a million. That run lowered the bound through `--memory-limit` |

No design meets both the throughput of a fast link and the 10 s on a link that becomes slow without notice. The bound therefore still follows the measured link, and
`takeover_meets_the_bound_right_after_the_link_has_become_slower` stays an expected failure. Its outage is 27 s for a download of 10.8 s: the reads delay the successor's small requests on its link of 4 Mbit/s, and a second node
downloads the tail again, probably because the first counts as failed. That was not fixed. It was 12.6 s with the earlier failure detection and transfer timeouts.
