# Ordering hot functions and calling them directly gains too little

## Problem

A request runs much code once, on cold CPU caches. Functions of a few instructions, such as a getter, took 0.2 to 0.6 µs for each commit, which is the time of a miss in a cache and in the TLB.
The I/O threads ran 1,927 functions with 1.8 MB, on 1,372 pages of a 77 MB text section. And `rustc` calls a function of another code generation unit through the global offset table, which is a further
load and an indirect branch. The executable had 628,000 such calls and jumps. In a small program with thin LTO they remained too.

## Floor

Those functions would fit on 443 pages. [Profile-guided optimization](profile-guided-optimization.md), which also reorders the blocks inside functions, gains 14 to 19%, but is a separate build.

## Attempts

The setting is that of [deferred-commits.md](deferred-commits.md#method): two nodes side by side, built with frame pointers and **without LTO. A release build with LTO was not measured.**
The figures are µs of the whole node for each commit, before and after. The first row's profile had the measured workload; the others' had three nodes, other seeds and sizes, and also `documents`.

| Variant | µs | Verdict |
|---|---|---|
| A symbol ordering file, by sample count | 274 / 264; 272 / 263; 276 / 263 | Not kept. Its names have hashes, which change with the version, the profile and the dependencies |
| A linker script with those names, sorted | 275 / 267; 241 / 233 | The same |
| Wildcards for the hashes, if they add at most 16 KiB that never ran; 7.1 MB | 283 / 284; 258 / 258; 276 / 272 | Not kept |
| **The same with at most 2 KiB, and at least 4 samples; 4.0 MB** | 264 / 254; 265 / 261; 261 / 255 | 1.5 to 4%. Commit `ed2e13b2` has it |
| Direct calls, by patching the executable | 276 / 271; 272 / 265; 271 / 267 | An experiment |
| **Direct calls, by `-C relro-level=partial`** in the workspace's crates only | 276 / 273; 281 / 274; 242 / 239 | 1 to 2.5%. Commit `273abd25` has it for all crates |
| The hot code and the constants in 2 MiB pages, on top of both | 273 / 272; 258 / 251 | Not kept |

With both, and the handler's changes in the other entry, the node took 239 / 226, 265 / 255 and 274 / 263 µs, and its I/O threads 140 / 133, 161 / 153 and 170 / 161. Commit p99 was 102 / 101, 105 / 109 and 103 / 103 ms.
The script and the handler's changes were also timed over HTTP/1.1, on the I/O threads:

| Request | µs |
|---|---|
| One row | 239 / 209; 240 / 197; 225 / 210 |
| A batch of 16 commits | 1,421 / 1,325; 1,195 / 1,191; 1,132 / 1,102 |
| A commit of 50 rows | 1,739 / 1,618; 1,930 / 1,871; 1,826 / 1,755 |

I guessed that a wildcard costs nothing. But it matches every instance of a generic function, and those that never run separate the others again. So over a quarter of the hot functions, such as the `poll` of
Tokio's wrappers, are not placed.

## Decision

Neither is in the build. The linker script is a generated file of 259 KB that needs a new profile for each release, and a build script that guesses the linker. The flags would stand in three files,
because `RUSTFLAGS` replaces Cargo's configuration. Neither gain was confirmed with LTO, and the build with profile-guided optimization already lays the code out.

`rustc` avoids the procedure linkage table only under full RELRO, and its own switch for that is unstable. With partial RELRO it emits plain calls, which the linker binds directly. `-z now` then
restores full RELRO.
