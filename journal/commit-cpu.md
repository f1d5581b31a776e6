# The CPU time of a small commit

## Problem

In `customer`, a node's I/O threads took 0.7 to 0.85 cores for 2,000 to 2,900 commits a second, about 300 µs each, and the kernel's
network and disk work took as much again. The goal was to halve that. **It was missed:** the changes below gain 10% on the owner's
path, and about 13% where messages between nodes dominate. None was measured at full size.

## Roofline

An estimate: a 6.2 KB body and its record are copied or hashed about ten times, uploads included, which takes 6 µs at 10 GB/s. Parsing
at 1 GB/s takes 6 µs, and one wake-up and one read about 8 µs. That is 20 µs. A node took 200 to 240 µs at 2,000 commits a second, and
100 to 120 µs at 10,000. The profile is flat, and no function of ours has more than 3% of it, apart from the allocator.

| Share of the I/O threads, after the changes | |
|---|---|
| HTTP/2 connections, with their socket calls | 21% |
| Bucket requests: 54 PUTs and 81 probes a second, whose signing is 3% | 15% |
| Sequencing: fingerprint, record and append | 13% |
| Handler, routing, ledger, timers and metrics | 13% |
| Parking and waking | 11% |
| Parsing | 10% |
| `axum` and `hyper` around the handler | 6% |
| The log's own tasks | 3% |

## Method

`lantern bench churn --nodes 1 --tenants 100 --preload 5000 --rate 2000 --query-rate 100 --node-flags '--cores 4 --memory-limit 1GiB'`,
with release builds without LTO. The variants of one comparison ran at the same time on a heavily shared machine, so only figures within
one table compare. They are µs of the I/O threads for each commit, from `schedstat`. The whole node took about 100 µs more.

## Streams in the connection's task

`hyper` spawned a task for each request, and each reply woke the connection. Whenever two tasks were ready, Tokio woke the second thread.
Three seeds of 45 s, each the mean of two nodes; the other columns are means of all six.

| Variant | µs | Context switches | Writes | Commit p50 / p99 ms |
|---|---|---|---|---|
| A task for each stream | 220, 221, 232 | 1.07 | 0.62 | 69.4 / 116.1 |
| In the connection's task, all replies in one write | 198, 201, 205 | 0.78 | 0.20 | 70.1 / 118.5 |
| **The same, 16 replies in one write** | 198, 200, 206 | 0.82 | 0.27 | 69.0 / 117.4 |

Two equal nodes differed by up to 7 ms at p99, so the last row's p99 is neither shown to be worse nor to be equal. I expected one write for
all replies to be best. But a slow segment confirms the later ones with it, and its commits, which are the p99, then waited for their replies.

At 10,000 commits a second with `--cores 8`, the second variant took 88, 104 and 109 µs against 101, 119 and 123. Its p99 was 2,146, 239 and
179 ms against 3,086, 170 and 162, with too few free cores. The third variant was not run at that rate.

## Peer connections without `reqwest`

For each message, `reqwest` parsed the URL, passed its retry and redirect layers, and had `hyper` spawn tasks. A peer connection now uses
`hyper` directly, in one task like a server's. With `--nodes 3 --no-follow-owner`, two commits in three are forwarded:

| Variant | µs | The same, while the machine starved the nodes |
|---|---|---|
| Before | 590, 472, 518, 678 | 257, 335 |
| Streams in the connection's task | 580, 473, 513, 641 | 253, 324 |
| **And peer connections** | 498, 440, 457, 555 | 273, 285 |

## Statistics

`bound_memtables` computed every tenant's full statistics ten times a second, which walked the separators of every run. The functions that
sum a header's memory had about 5% of the I/O threads' samples at full size. It now reads one number, and the attribute directory keeps its size.
A peer message is also encoded into a buffer of its exact size. The small workload has few runs and no readers, and shows neither:
239, 251 and 241 µs against 244, 249 and 237.

## Tried and not kept

| Variant | Result | Why not |
|---|---|---|
| One I/O thread (`--cores 1`) | 195 against 248, one run | One thread caps the node. The connection's task gains half of this |
| At least 1 or 2 ms between calls of `epoll_wait` | 236 and 202 against 248, one run | Query p50 rose from 2.8 to 3.6 and 4.5 ms |
| Commits wait for a tick of 8 or 32 ms, and run together | 176 and 167 against 198; 139 and 140 against 149; 118 and 108 against 110. The machine starved the last two | It adds half a tick. Ticks aligned with the flush would not, but a late one would miss its segment |
| Arrays of pointers instead of linked free lists in the allocator | 216, 223, 219 against 216, 223, 213 | No gain, although `alloc` has 4% of the samples |
| The executable's code in 2 MiB pages | 5% in two runs; none in four more | The first baseline ran from tmpfs and the second from ext4, which is my explanation |

## Rejected by arithmetic

- **Fewer bytes in packs.** The largest tenant has about 500 KB in each segment, and is already left out. Leaving out one with 500 commits a second
  makes its successor read some 500 whole segments. Merging only fragments below 64 KiB saves about 0.15 of the 1.4 times, for more reads in a
  takeover. Compression needs a new format.

## A second attempt, on the commit's whole life

Halving was **missed again**; the changes that were kept gain 3% of the I/O threads. One node's share of `peak`, with frame pointers and without
LTO, on a machine with a load average of 25 to 50 for 32 cores, took 474 µs for each commit:

| µs | |
|---|---|
| 177 | Queries, with the applies (25) and the analysis of text and attributes (17) that they run |
| 55 | The handler, routing and replies |
| 48 | HTTP/2 and its socket calls |
| 46 | Parsing and sequencing |
| 46 | The log and its 130 bucket requests a second |
| 39 | Builds: Zstandard 7, postings 10, vectors 3, attributes 3 |
| 32 | Parking and waking the I/O threads |
| 7 | Writes to the disk cache |

I looked for work that is done twice, and found little. Terms and attribute keys are derived once for a row, and merges copy compressed rows unchanged. A vector
is rotated for the memtable and again in every build, which takes under 1 µs each time. Base64 is decoded twice, for 0.8 µs. The periodic statistics of 250 tenants take about 1 µs.

| Variant | µs of the I/O threads, side by side, one run each | |
|---|---|---|
| Routes matched without `axum`'s router, a prefetch of the allocator's next free block, one UTF-8 check for a body, no allocation for an operation's tag | 275 against 284 | Kept. By the profile, the prefetch takes `alloc` from 10.7 to 5.8, and the router had about 10; the cache misses partly moved elsewhere |
| A connection that has only commits wakes at 100 kB or every 40 ms (`SO_RCVLOWAT`) | 126 against 159; 170 against 216 | Not built. Commit p50 rose by 6 ms, which draining the sockets just before each flush would avoid. But a connection that also has queries cannot wait, and those of `peak` and of the SDKs do |
| One I/O thread | 152 against 168 | Not kept, as above |
| A prefetch of the next vector in a build | 5.3 against 4.9 in that function | Not kept |
| Profile-guided optimization | Not measured | `rustc` 1.95 crashed in LLVM's `AsmPrinter` with `-Cprofile-use` and thin LTO |

I guessed that cold CPU caches explained the I/O threads' time, and that batches would divide it by three. Parsing and sequencing took 46 µs for a lone commit, 37 in
batches of 16, and 27 on a saturated node. So deferring only the parsing until the flush, which would suit every client, could gain 2 to 4% of the node's time.

## Not tried

- A leaner client for the probes of segments. The GETs' tasks alone have 4 to 6% of the samples.
