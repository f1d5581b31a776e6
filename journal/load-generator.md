# A load generator that shares the machine

**Problem.** `peak` needs 27,500 requests/s of about 5.5 KB, each answer checked, beside 15 nodes on 32 cores. A run
is void if the generator lags by more than 10 ms at p99.

**Design.** Bodies are assembled as bytes from seeded pools. `h2` is driven directly, on single-threaded workers with
their own connections. Dedicated threads sleep until each arrival, because Tokio's 1 ms timer would add up to a third
of the query target. It costs 2.3 to 2.9 cores at `peak`; the profile is flat, led by wake-ups and vector synthesis (6%).

| Version | Generator lag at p99, 25,000 commits/s |
|---|---|
| One worker for each 10,000 requests/s, default priority | 94 ms without queries; 215 and 1,412 ms with them, while one node was overloaded |
| One for each 6,000, threads at nice -10 | 2.4 to 7.2 ms; 7 to 54 ms when the host withheld 2 to 5 vCPUs |

The two changes were made together, so their separate gains are not known. The report now gives the timers' share of
the lag, which tells a stalled machine from a saturated worker.

**What went wrong.**

- A single probe after a partial partition reported a takeover of 0.1 s: the node answered it, and lost its tenants
  seconds later, while real commits waited 6 s. Probes now repeat, and the longest wait counts.
- Retrying a 429 every second turned 20,000 commits/s into 57,000 refusals a second and kept the node saturated.
  The pause now doubles, up to 8 s.
- Commits a CPU-second seemed to rise from 3,580 to 4,900 with smaller thread pools. Both runs had two I/O threads.
  The first had run under `perf` on a fresh virtual machine, where 10% of the samples were page clearing.
- The same commit varies by tens of percent in CPU time between hosts, so single runs cannot rank small changes.
  `MIMALLOC_PURGE_DELAY=-1` gave 2,196 against 1,998 commits a CPU-second in one pair, and was not adopted.

**What it found.** Queries scanning an unfrozen memtable overloaded the hottest tenant at 290 queries/s. Planned moves
continued at ten a second on an almost idle cluster, and took query p99 from 10 to 190 ms. A node cut off from its
peers held requests for 5 s before refusing them. Each was fixed in its own crate.
