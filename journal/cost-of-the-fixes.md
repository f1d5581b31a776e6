# What the correctness fixes cost

The main job with a killed node ran alternately with `4e462dd`, three times each, for two builds. [Benchmarks](earlier-measurements.md#against-the-previous-release) has the method and the later build's figures. Nothing was tuned.

| | `4e462dd` | `453681e` |
|---|---|---|
| Commits a CPU-second | 2,209-2,454 | 2,125-2,142 |
| $ a million commits | 0.180-0.183 | 0.192-0.199 |
| Slowest first commit, s | 1.23-1.50 | 1.51-1.63 |
| Query p99, ms | 122-176 | 239-1,313 |
| Tenants of the hottest node | 1 | 12-49 |

`e91b7e1` was no worse within the noise, so most of the cost comes from the earlier fixes. It was not divided among them.
`e91b7e1` still had [the refusal on a congested link](bugs/saturated-link-leaves-the-tail-unbounded.md), which was undone afterwards.

Without a fault, the p99.9 of hybrid queries rose from 22-69 to 115-207 ms. In the worst run of `customer`, the largest tenant had 34 runs instead of at most 23, and some queries failed. Neither was traced.

## The figures before the fixes

`93b00c9` and `f51facf` ran alternately in the same way, three times for 30 s each, without a fault or a final read. No request failed, and no answer was wrong.

| | `f51facf` | `93b00c9` |
|---|---|---|
| Commits a CPU-second; T3 asks for 4,000 | 2,299-2,511 | **2,584-2,736** |
| The same without queries, one pair of 20 s; T3 asks for 6,000 | 5,149 | 5,188 |
| Commit p50 / p99 / p99.9 | 69 / 113-114 / **133-135** | 67-68 / 111-115 / 130-277 |
| Hybrid query p50 / p99 / p99.9 | 2.7-2.8 / 10.4-12.6 / **15-21** | 2.7-2.8 / 10.4-12.0 / 18-300 |
| $ a million commits | **0.172-0.175** | 0.177-0.180 |
| Largest node's memory, GB | **1.2** | 1.3-1.4 |

The two highest p99.9 figures are from one run, and are unexplained.
