# Huge pages exceeded a small memory limit

The owner of a sharded tenant had 332 to 351 MB resident at `--memory-limit 256MiB` (268 MB). The load was `lantern bench corpus --preload 200000 --rate 200 --query-rate 40`.
The suspicion was that the state of shards grows outside the ledger. Sampling `/proc/PID/status` beside `lantern_memory_bytes` showed otherwise. These are MiB, 100 s after the preload, from one run each.

| | Accounted | Other anonymous memory | The executable | Peak resident |
|---|---|---|---|---|
| The owner | 98 | 156 | 52 | 318 |
| The owner without huge pages | 100 | 88 | 53 | 256 |
| The largest holder | 47 | 67 | 50 | 168 |
| The largest holder without huge pages | 47 | 48 | 51 | 147 |
| One node without shards and without huge pages, at 600 commits/s | 84 | 80 | 51 | 282 |

While transparent huge pages are on, mimalloc returns only wholly free 2 MiB pages, so the forced purge near the limit freed little. A node with a limit below 1 GiB now disables them.
They save up to a tenth of the CPU time ([transfer window](../transfer-window.md)), and 60 MiB fit in the margin of a larger limit. Disabling them only once the limit is passed was not built:
one burst would then slow a large node for the rest of its life.

What remains has two parts, and neither belongs to shards. The executable, the stacks and the allocator take 100 to 165 MiB, where the limit's division leaves them a tenth. And one merge always
runs, with 100 MiB or more, which took the node without shards to a peak of 320 MiB. That node's other memory did not grow in 130,000 commits. In a run of 560 s with the change, the sharded owner's stayed
between 109 and 127 MiB from the fourth minute on, so nothing leaks at a rate that shows in that time. Its resident memory was about 262 MiB, but its peak was 328 MiB. So the change removes
the lasting excess and not the peaks, for which `test_merge_stays_within_the_smallest_memory_limit` is an expected failure.
