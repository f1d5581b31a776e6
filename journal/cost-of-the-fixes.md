# What the correctness fixes cost

The main job with a killed node ran alternately with `4e462dd`, three times each, for two builds. [Benchmarks](../docs/benchmarks.md#against-the-previous-release) has the method and the later build's figures. Nothing was tuned.

| | `4e462dd` | `453681e` |
|---|---|---|
| Commits a CPU-second | 2,209-2,454 | 2,125-2,142 |
| $ a million commits | 0.180-0.183 | 0.192-0.199 |
| Slowest first commit, s | 1.23-1.50 | 1.51-1.63 |
| Query p99, ms | 122-176 | 239-1,313 |
| Tenants of the hottest node | 1 | 12-49 |

`e91b7e1` was no worse within the noise, so most of the cost comes from the earlier fixes. It was not divided among them.
`e91b7e1` still had [the refusal on a congested link](saturated-link-leaves-the-tail-unbounded.md), which was undone afterwards.
