# Overload on separate machines

Everything here passed on one machine, where loopback has no bandwidth limit and all nodes are equally
fast. It appeared with 40 million chunks on 15 virtual machines of 4 cores. Their network runs through
tunnels that use about a core for 200 MB/s, and their speed differed by up to 2.7 times. No answer was
wrong in any of these runs. Each figure is one run.

## A takeover storm without a fault

Tenants had been released while idle and reopened on nodes with cold caches. Then 500 queries/s and
the commits of two of three generators arrived. Within a minute there were about 2,600 takeovers, and the p99
of commits was infinite.

The first guess was the bucket's read limit. Throttling did rise, but the logs showed probes timing
out. Bucket requests were limited by count only: 256 query reads of up to 8 MiB are 2 GB in flight, or
10 s of that link. Probes waited behind them for more than 1.5 s, the node was declared failed, and its
successors were cold too. Downloads also outlived the queries that had asked for them.

| Option | Verdict |
|---|---|
| A fixed limit on bytes in flight | No one value fits: 32 MiB is 160 ms of this link, but caps a 10 Gbit/s one at a quarter of its speed. Not built |
| A window of measured throughput times a target delay | A 64 MiB part takes 760 ms on an idle link, so the window would always shrink. Not built |
| Grow or shrink by half a transfer, by whether it beat 150 ms plus its size at 30 MB/s | Built, for each priority below the log. On a modelled link of 100 MB/s or 1.25 GB/s it keeps over 90% of the throughput, with a queue under 400 ms |

With it came: cancelling downloads that nobody waits for, a longer silence timeout after slow probes,
reopening a released tenant on its last owner, and paced moves and warming. They landed together and
the storm was not repeated with each alone, so their separate gains are not known.

## One node that never recovered

With queries off, one of the slower machines fell to about 400 commits/s and stayed there. It had been
saturated briefly. The generator resent each refused commit every second for 30 s, so the node received
some 25,000 bodies a second, its I/O threads never parked, and its throttle went on lowering the admitted
rate. Its load counted only admitted commits, so it looked idle, and rebalancing took it from 154 to 362
tenants.

Now the throttle stops falling at three refusals for each admission, an overloaded node sheds tenants and
takes none, and the generator backs off exponentially.

## One pause, and no recovery

With uniform commits and queries at the peak, one node was paused for 30 s. Its successors had to answer
queries from the bucket. Their caches were over 80% full, so warming never started, and nothing limited the
cold queries. They saturated and refused commits, and the cluster had not recovered when the run ended.

Cold queries are now limited while commits are throttled. The only run with that limit started on the same
overloaded, partly cold cluster, so it is no clean comparison: over 150 s, 13% of one generator's
commits and 36% of its queries failed, and its history was clean. [cold-takeover.md](cold-takeover.md) continues
from here.

## What did not help

The profile of a busy tenant showed 23% of the CPU in the kernel's page zeroing, which suggested that the
allocator returns memory too eagerly. One node's share of `peak`, in commits a CPU-second, each variant
beside the default on the same machine:

| mimalloc setting | Variant | Default |
|---|---|---|
| Never purge | 2,032 | 2,211 |
| Purge after 10 s | 2,342 | 2,069 |
| No huge pages | 1,835 | 2,007 |

The default alone varied by 10% between machines, so nothing was changed. Most of the zeroing is the
first use of memory by caches that are still filling.
