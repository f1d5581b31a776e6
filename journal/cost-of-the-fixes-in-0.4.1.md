# The fixes of 0.4.1 cost a quarter of the work for each core

The eight-node model ran alternately on an otherwise idle machine with 32 AMD EPYC cores. Both executables were built with 16 code generation units. The new build is `600c97a8`.
It has the fixes of search, deadlines, erasure and query budgets, but not the admission of openings or the second versions of the arrival times and of the rounding error.
A cell has the three runs in order. The hosts withheld under 3 CPU-seconds from each run, and no request failed.

| | 0.4.0 | With the fixes |
|---|---|---|
| Commits a CPU-second | 1,852; 1,720; 1,752 | 1,335; 1,320; 1,332 |
| Cores of all nodes | 7.2; 7.8; 7.6 | 10.0; 10.1; 10.0 |
| Commit p99, ms | 107; 105; 105 | 105; 105; 105 |
| Query p50, ms | 3.5; 3.7; 3.7 | 5.2; 5.3; 5.0 |
| Query p99, ms | 40; 31; 169 | 41; 76; 36 |
| Query p50 of the largest tenant, ms | 7.6; 7.8; 7.9 | 13.5; 13.9; 12.9 |
| $ a million commits | 0.186; 0.185; 0.186 | 0.185; 0.186; 0.185 |

The median is 0.76 times that of 0.4.0. The changes were not timed one by one. The additional 2.4 cores are 1.8 ms for each query, and the query latencies rose while those of commits did not.
So the [proven list bounds](list-bounds.md) and the [exact fused ranks](exact-fused-ranks.md) are the likely cause. Their entries have the cost of single queries, which is far higher on an empty cache.

The fixes stay, because the earlier search could miss all ten nearest rows.

## After the fixes of stalls and overload

Three more alternating pairs, with `067627ee`, gave 1,327, 1,343 and 1,322 commits a CPU-second, which is what `600c97a8` gave. So those fixes cost no measurable CPU time. The ratio is 0.71, because 0.4.0 ran faster on this host.

The query p99 may have become worse: 36, 4,139 and 253 ms, where `600c97a8` had 41, 76 and 36. The worst run had 4,518 refusals at the gate `cpu`, 45 timeouts, and five times the GETs of the best one.
It is not traced. The candidates are a tenant that moved to a cold cache, and [the refusal of queries before commits](overload-order.md).

The [work on speed](customer-after-the-speed-work.md#the-eight-node-model-and-what-stands-in-the-way) has since won the CPU time back.
