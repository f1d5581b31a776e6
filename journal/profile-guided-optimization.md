# Profile-guided optimization is a separate build

## Problem

At full size, no function outside the vector kernels took more than 4% of a node's CPU time. A request runs much code once, on cold CPU caches, so local changes gained a few percent each.
The compiler can lay out and inline such code better if it knows the branch counts. [An earlier attempt](commit-cpu.md) crashed in LLVM and measured nothing. With `llvm-profdata` of exactly the compiler's LLVM version, both builds succeeded; the cause of that crash is unknown.

## Measurements

[The benchmarks](earlier-measurements.md#profile-guided-optimization) have the figures: 14 to 19% more commits a CPU-second than the release build of the same commit.
The measured workload has other seeds and sizes than the training run, but is of the same kind, so other workloads may gain less. Latency was not compared.

The first training run recorded nothing, because `lantern bench` kills its nodes and a process writes its counts when it exits. The script therefore uses `lantern dev`.

## Options

| Option | Verdict |
|---|---|
| A checked-in profile that every release build uses | Not built. It has 5.6 MB, goes stale with each commit, and silently stops matching when a dependency changes the symbols' hashes |
| Train in every release build | Not built. The script took 138 CPU-minutes on a loaded machine, against 68 for a release beside it |
| A script for production builds | Chosen. `cargo build --release` and the container image do not get the gain, and the other figures of the manual are without it |
