# A release build takes 39 CPU-minutes instead of 64

**Problem.** A clean release build of 0.3.0 takes 64 CPU-minutes, and the target is 30 with no loss of speed in `peak`. **That target is not met.**
The build produced 92 MB of code, of which 23 MB was drop glue, and 1,268 copies of Tokio's task harness.

## Boxed futures

An unboxed future is part of its caller's type, so each crate compiles it and its drop glue again. `spawn_on` and about 75 functions at crate boundaries now box theirs,
through `async-recursion`. That macro cannot handle `self: &Arc<Self>` or elided lifetimes in types. The development build of the workspace's tests took 93 CPU-minutes
with its dependencies before, and 50 without them afterwards, both on a busy machine, so those two figures do not give the gain.

## Profiles

Each binary ran three times, alternately, on an otherwise idle 32-core AMD EPYC:

```sh
lantern bench peak --nodes 9 --preload 150000 --warm-up 4 --duration 20 --skip-audit
```

No request failed, and the commit p99 was 110 to 114 ms in every run. The last column is the client's CPU time for an import of 100,000 exported rows with 32 dimensions.

The first five builds ran at the same time, which raises their CPU time: 0.3.0 took 66.8 minutes there and 64.3 alone. A to D have boxed futures, one code generation unit,
and `opt-level` 1 for ten rarely used crates.

| Build | CPU-minutes | Commits per CPU-second | Query p99, ms | Parquet import, s |
|---|---|---|---|---|
| 0.3.0: thin LTO, 16 units | 66.8 | 2,580, 2,659, 2,598 | 9.0 to 11.9 | 0.52 to 0.58 |
| A: thin LTO | 42.2 | 3,065, 2,836, 2,682 | 8.0 to 9.6 | 0.56 to 0.58 |
| B: no LTO | 38.3 | 2,668, 2,865, 2,740 | 8.6 to 9.9 | 0.63 to 0.67 |
| C: thin LTO; level 1, but 3 for kernels and the final crate | 38.0 | 2,748, 2,696, 2,634 | 8.6 to 9.0 | 0.60 to 0.66 |
| D: no LTO; level 2, but 3 for kernels and 1 for 21 more crates | 37.2 | 2,901, 2,509, 2,742 | 8.7 to 10.0 | 0.63 to 0.67 |

The next three ran one after another. E and `experiment` have later source code, with other changes of 0.4.0.

| Build | CPU-minutes | Wall time, s | Commits per CPU-second | Query p99, ms | Parquet import, s |
|---|---|---|---|---|---|
| 0.3.0 | 64.3 | 222 | 2,511, 2,775, 3,050 | 7.6 to 11.9 | 0.50 to 0.53 |
| E: as A, with level 0 for eight of those crates, and only `bitpacking`'s 4x packer | 39.3 | 448 | 2,792, 2,976, 3,023 | 7.9 to 8.8 | 0.56 to 0.61 |
| `experiment`: as E, with 16 units and no LTO across crates | 37.9 | 175 | Not measured | | |

## Decision

[A later entry](build-wall-time.md) replaces the single code generation unit and the profile `experiment`.

The release profile is E. Its speed in `peak` is within the spread of 0.3.0's runs. B to D save 4 to 5 minutes over A, and each makes the Parquet import slower.

- **The wall time doubles,** because one unit leaves most cores idle: the final crate takes 204 s, `lantern-node` 132 s and `lantern-tenant` 97 s. Use `cargo build --profile experiment` while iterating.
- E's Parquet import takes about 12% more CPU time than that of 0.3.0. Its export has a decimal column where the older one has int64, so the shares of that and of level 0 are not known.

**Wrong guess.** I expected `opt-level` 1 to save about half. It saved a tenth. The gains of boxing, of one unit, of level 0 and of the `bitpacking` feature were not measured separately.
The three crates above are the largest part of what remains, so the next step is less generated code in them.
