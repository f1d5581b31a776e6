# A release build is timed by the clock

**Problem.** The README's first command took 11 to 12.5 minutes on 32 cores, where that of 0.3.0 took 4. A model tester found it by following the README.
[The earlier target](build-time.md) was in CPU-minutes, and one code generation unit met it best. But people wait for real time.

**Cause.** `lantern-tenant`, `lantern-node` and `lantern` depend on one another, and each used one core. On a busy machine the final crate took 301 s, and `lantern-node` 195 s.

**Change.** The workspace's crates have 16 units. Dependencies keep one, since they build side by side. The profile `experiment` existed only for this problem, and is gone.

Both builds are of `fd9235be`, once each, on an otherwise idle machine with 32 AMD EPYC cores. The executables then ran alternately:

```sh
lantern bench peak --nodes 9 --preload 150000 --warm-up 4 --duration 20 --skip-audit
```

| Units | Build, s | Commits a CPU-second | Commit p99, ms | Query p99, ms |
|---|---|---|---|---|
| 1 | 575 | 3,245; 3,533; 3,981; 3,759 | 105; 103; 102; 103 | 13.2; 7.5; 6.3; 6.7 |
| 16 for the workspace | 263 | 3,094; 3,484; 3,868; 3,853 | 104; 103; 103; 104 | 12.1; 7.0; 6.3; 7.2 |

The medians are 3,646 and 3,668, so the runs show no difference. The host withheld CPU time from the first pair.

**What remains.** The final crate starts at second 164, behind the compiler's single-threaded front end for the chain from `lantern-api` to `lantern-server`. It then takes 99 s, with the link-time optimization.
