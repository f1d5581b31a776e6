# The merge policy under churn

**Problem.** The target allows 5 bytes uploaded for each byte committed, hedges aside, and 1.5 bytes stored for each
live byte after settling, request ids aside. Nothing measured it that way. Once the metrics existed, a node's share of 2
million rows uploaded 3.9 and settled at 1.51, and its share of 40 million uploaded 7.1 to 7.4.

**The budget.** The log uploads about 1.08. A run without dead rows is 1.22 to 1.3 times its data, so 5 leaves the first
write of a row and about 2.1 rewrites. Overwrites hit rows uniformly, and cleaning at 18% dead then costs 2.0 rewrites even
with many small runs. A checkpoint is only 2% of such a tenant (0.3% of the largest), so tiering added two more.

## Options, in a model

A throwaway script tracked the live and dead bytes of each run. It gave 7.2 for the old policy, as measured, but was 0.2
to 0.4 too low for the new one. A random search over 1,300 combinations of seven parameters found none that
reached 5 with the old bytes and run count; the trade-off is smooth. Each row changes one thing in the second row. Zipf,
30 minutes; the burst is the worst minute of 200 equal tenants.

| Policy | Upload | With settling | Runs a tenant | Run bytes / live | Burst |
|---|---|---|---|---|---|
| Old: clean at 18%, growth factor 4 | 7.24 | 7.24 | 7.6 | 1.41 | 11.7 |
| **29%, factor 8, small runs join a cleaning, jitter of 20%** | 4.35 | 4.67 | 12.1 | 1.59 | 6.2 |
| 18% | 5.86 | 5.88 | 9.3 | 1.44 | 8.8 |
| 26% | 4.65 | 4.84 | 11.4 | 1.55 | 6.5 |
| 32% | 4.17 | 4.50 | 12.5 | 1.63 | 5.4 |
| Factor 4 | 5.69 | 6.02 | 7.6 | 1.51 | 6.9 |
| Factor 6 | 4.57 | 4.85 | 11.0 | 1.59 | 6.0 |
| Small runs do not join | 4.34 | 4.64 | 13.8 | 1.59 | 5.4 |
| Runs that are a third dead join too | 5.13 | 5.28 | 9.9 | 1.50 | 8.7 |
| No jitter | 4.32 | 4.64 | 12.1 | 1.59 | 10.9 |
| Checkpoints include no merge | 4.49 | 4.80 | 12.3 | 1.58 | 6.1 |
| They include 64 instead of 16 MiB | 4.33 | 4.64 | 12.1 | 1.59 | 5.9 |

The guess that merges inside checkpoints waste uploads was wrong: they save one write of the memtable. The model also
jittered the growth factor, which changed nothing and was not built.

## Measured

```sh
cargo run --release -p lantern-bench --example engine -- --simulated-clock --churn \
    --warmup-seconds 10 --seconds 1800 --report-seconds 120 --settle-seconds 180 FLAGS
```

Old is commit `bd966f4`. Ranges are over seeds 1 to 3; other cells are one run. Scaling down makes runs smaller and their
fixed overhead larger, which raises both ratios. Runs and run bytes are means under load.

| Case | Policy | Upload | With settling | Worst 2 minutes | Settled | Runs a tenant | Run bytes / live | PUT/s |
|---|---|---|---|---|---|---|---|---|
| Zipf: `--rows 2700000 --scale-down 10` | old | 7.09-7.11 | 7.12-7.17 | 10.9-11.9 | 1.48-1.50 | 6.0 | 1.45 | 49.5 |
| | new | 4.53 | 5.00-5.16 | 6.5-6.8 | 1.42-1.49 | 8.7 | 1.63 | 49.2 |
| The same with `--scale-down 3` | new | 4.44 | 4.91 | 5.8 | 1.46 | 8.5 | 1.60 | 54.2 |
| With `--scale-down 10` and a full cache, `--cache-gib 12` | new | 6.05 | 6.11 | 9.9 | 1.50 | 6.7 | 1.48 | 49.3 |
| Uniform: `--rows 2700000 --scale-down 10 --uniform --tenants 20` | old | 7.36 | 7.44 | 14.2 | 1.45 | 5.5 | 1.40 | 40.3 |
| | new | 4.50 | 5.01 | 6.6 | 1.42 | 8.8 | 1.60 | 40.0 |
| The same for two hours, with `--scale-down 20` | new | 4.87 | 4.98 | 7.1 | 1.47 | 9.4 | 1.70 | 39.2 |
| `--rows 2700000 --scale-down 4 --uniform` | new | 4.51 | 5.03 | 6.3 | 1.47 | 8.1 | 1.63 | 53.3 |
| Largest tenant: `--rows 4700000 --tenants 1 --commit-rate 2900 --scale-down 20` | old | 7.26 | 7.26 | 14.6 | 1.48 | 19 | 1.45 | 39.0 |
| With `--cache-gib 64` | new | 4.66 | 5.02 | 7.3 | 1.47 | 30 | 1.62 | 38.8 |
| With 40 GiB, which its runs fill to over 70% | new | 5.46 | 5.66 | 7.9 | 1.44 | 24 | 1.50 | 38.9 |
| 2 million rows: `--rows 133000 --scale-down 2` | old | 3.89 | 3.91 | 4.1 | 1.51 | 1.2 | 1.42 | 57.0 |
| | new | 3.82 | 3.85 | 4.1 | 1.45 | 1.4 | 1.43 | 57.0 |

The first minutes after a load need no cleaning, and settling repays that. So the figure with settling is near the steady
state, and both are at the limit: minutes 10 to 30 of ten equal tenants alone gave 4.85 to 5.14.

CPU time with those ten tenants of 13,500 rows, seeds 1 to 3, all twelve runs side by side on a busy machine. Old is the
same build with `--max-dead-fraction 0.18 --churn-growth-factor 4`. Cold queries were not measured; each run costs them GETs.

| µs | Old | New |
|---|---|---|
| A commit, without queries | 167, 148, 153 | 127, 120, 118 |
| A query, from the difference at 0.3 queries a commit | 1,570, 1,670, 1,660 | 1,550, 1,810, 1,650 |

At a tenth and a hundredth of the load on 133,000 rows, settling left the PUT rate unchanged (45.2 and 35.1 a second).

## What else was tried

| Tried | Result |
|---|---|
| 27% and factor 7 | 4.73 for Zipf, 5.14 with settling, and 5.30 for the largest tenant. Not enough |
| The high threshold for every tenant | At 2 million rows, uploads fell from 3.8 to 2.9, which nobody needs, while runs rose from 254 to 464, and a scaled-down node settled at 1.52. In `peak`, runs rose from 321 to 527. So a tenant whose full rewrite is cheap keeps 18%, and has 269 and 320 |
| Request ids no longer count as live bytes in a run of rows | Kept, since they could hide a fifth of the dead fraction. Not measured alone; it did not explain the 1.52 |
| While settling, only runs under a sixteenth join a cleaning, or none | Zipf with settling 4.88-5.01 and 4.87-4.98, but 7.1 and 8.5 runs for an idle tenant instead of 4.2, and up to 1.51 settled. Not kept |

## Limits on when merges run

- **The cache.** Dead bytes are worth keeping only in cache space that is free anyway, so the threshold returns to 18% as
  a node's runs grow from 70 to 78% of its cache. Meeting the upload limit thus needs a cache of about 2.4 times the live data.
- **Eight merges a node.** Jitter spreads the merges of equal tenants, but settling still starts them within 45 s, and each
  holds up to five 16 MiB objects. The effect on memory was not measured alone.
- **None for 30 s after opening, and none in a release.** They would download uncached inputs while requests wait. Two
  tests had relied on the old timing: one of a damaged run now waits for this delay before it expects the merge to fail,
  and the one that counts a checkpoint's PUTs postpones settling. Their assertions are unchanged.
