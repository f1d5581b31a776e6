# Overload on one machine

**Problem.** At full size, `f51facf` entered overloads that did not end: cache misses used up the read limit, readers multiplied, runs piled up,
and downloads stalled the log. Each needed fifteen machines to show. `scripts/benchmark-suite.py` now reproduces the first three in three minutes each.

**Conditions.** All runs used ten cores of a machine on which compilers took up to 70% of the same cores, with a debug build of the generator and up to three
scenarios at once. So whatever depends on CPU time is noisy. Each entry is one run with its own seed. A and B are two working states around "Plan by host",
and C is one of "Run builds above queries". No reply was wrong.

| Scenario | Figure | `f51facf` | A | B | C |
|---|---|---|---|---|---|
| `read-limit` | Last failed request; the crash is at 5 s, the limit at about 26 s | **37; 41 s** | 18 s | 18 s | 20 s |
| | Downloads from 10 to 20 s, MB/s | 92; 103 | 266 | 275 | 272 |
| `reader-growth` | Last failed request; the surge ends at 50 s, the limit is 80 s, the load ends at 120 s | **119 (void); 119 s** | 54 s | 41 s | **88; 113**; 72; 59 s |
| | Failed queries | 19,401; 13,039 | 10,644 | 2 | 1,110; 4,510; 216; 59 |
| | Most readers | 8; 7 | 3 | 3 | 3 in each |
| `run-growth` | Most runs; the limit is 32 | **46; 43** | 16 | 14 | 11 |
| | Refused attempts of commits; none failed | 2,183; 943 | 11,244 | 1,487 | 4,497 |

## What remains

- C fails `reader-growth` in two of four runs. In both, one node used only 0.2 cores while queries were refused for CPU time. In the second, its core was
  sampled and had no idle time, so another process had it. But that run also stayed at the read limit for most of a minute, after 36 moves between full caches.
  It needs repeating on a quiet machine.
- `queries_succeed_30_seconds_after_a_surge_on_full_caches` shows the same symptom on virtual time, at a smaller scale. With seed 1,
  566 of 1,600 queries fail after the 30 s of recovery, with 32 moves in all; without the surge none fails, with 11 moves. So the symptom needs no competing process.
  The cause was [a queue of barriers](bugs/barriers-behind-cache-misses.md), which is fixed. The parameters came from a search of 13 combinations and are near the capacity: seeds 2 to 4 fail 526, 0 and 516
  queries with the surge, and 4, 0 and 674 without. The test therefore skips seeds whose control fails more than 1%.
  Other changes of the code alter which seed shows it: on a later build the first was seed 3, with 62 failed queries.
  Later still, some runs of seeds 1 to 10 showed nothing, while 5 of seeds 11 to 30 did. The test now runs seeds 1 to 40, with the same limits, in parallel.
- Every build refuses commits in the first seconds after a restart in `run-growth`, and the new ones refuse more. The scenario allows that.

## What failed

| Attempt on `f51facf` | Result |
|---|---|
| The read limit with 300,000 rows on nodes of one core | Failures ended within 40 s of the crash, at 600 and at 350 reads a second. A downloaded no faster, since its pace is for each core |
| The same with 550,000 rows and 700 queries a second | Bound by CPU time: A was warm sooner, but failed queries until 62 s. With 300 a second, only the reads are scarce |
| `reader-growth` without its surge | Fails too, from 80 s on, with 6 readers. The surge only makes it earlier and worse |
| Runs under a query surge of 60 or 90 s on one node | At most 21 and 23. Crashes every 24 s are reliable, because each deferred merges for 30 s |
| A start from 100 runs | Not built. The API cannot suspend merges, and `f51facf` starts them at 64 runs in any case. `--reuse-data` can continue from the bucket of an earlier run |

**The stall of the log did not show.** At full size, commits on other nodes waited 1 to 2 s. Four attempts killed nodes behind one shared link:

| Nodes, and killed | `shared_link_bytes_per_second` | Other tenants' commit p99 in the worst of the next ten seconds |
|---|---|---|
| 3, 1 | 80 MB/s | 326 ms |
| 6, 1 | 60 MB/s | 210 ms |
| 4, 1 | 80 MB/s | 485 ms |
| 10, 3 | 60 MB/s | 453 ms |

One slow second among a few hundred commits is too close to this machine's noise for a scenario.
