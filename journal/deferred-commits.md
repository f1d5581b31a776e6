# Commits are not deferred until their segment is due

## Problem

In the eight-node model, the I/O threads took about 210 µs for each commit. The goal was to halve a client's part of that. **It was missed:** the
changes that were kept gain 0 to 4% of the I/O threads, and [the layout of the code](code-layout.md) would gain a few percent more.

| µs for each commit, from a profile | Eight nodes | One node |
|---|---|---|
| `h2` and `hyper`: decoding, encoding and the connection's polls | 36 | 41 |
| Their socket writes | 16 | 10 |
| Parking and waking | 11 | 22 |
| The handler | 14 | 22 |
| The node's routing, admission and deadlines | 9 | 14 |
| Parsing, fingerprint, record and append | 19 | 30 |
| Parsing and dispatching a tenth of a query | 8 | 13 |
| Periodic work on tenants | 3 | 2 |
| The log, the bucket and the caches | 44 | 30 |
| Peers, socket reads, page faults and task wrappers | 50 | 26 |

The HTTP/2 rows of the eight nodes include their peers' frames. Across all rows of that model, `memmove` has 4% of the samples, the kernel's copies to and from sockets 3%,
and CRC-64 0.6%. Apart from the allocator, no function of ours has 1%. The arrival time needs no system call for a request.

## Floor

A commit waits about 18 ms for the next segment, so work on it could run in batches, on warm code. A proxy that passed the requests on every 18 ms shows what
that can give. Without queries, the unchanged node then took 122 µs instead of 194, and the rows above the log 80 instead of 144. Of that gain, 21 µs are wake-ups and reads.

## Method

Two nodes with `--cores 3` ran side by side, and exchanged their two cores every 0.3 s. Each had its own `lantern bench customer --tenants 200 --skew 1.15 --preload 10000 --rate 1667 --threads 3`
for 20 s, with 167 queries a second. The builds had frame pointers and no LTO, and the machine a load average of 35 to 105 for 32 cores. Only figures in one pair compare.
A node that ran alone took 93 µs instead of about 160, so this setting has cold caches, as the model has.

## Attempts

| Variant | µs before / after; * under `perf` | Without queries | Query p50, ms | Verdict |
|---|---|---|---|---|
| The handler's first poll waits for the flush | 215 / 210*; 170 / 167 | 180 / 176* | 3.8 / 3.8; 6.0 / 6.1 | Not kept |
| The bytes wait, and `hyper` is not polled | 212 / 204*; 168 / 158 | 189 / 174* | 4.0 / 4.1; 2.4 / 2.6 | Not kept |
| A second I/O thread wakes after a backlog of 2 ms instead of 0.5 | 173 / 169; 169 / 168 | | 2.8 / 2.7; 2.8 / 2.8 | Not kept: the gain is within the noise |
| The same after 1 ms | 165 / 164 | | | Not kept |
| The arrival time is in the body instead of an extension, and no lookup hashes a conditional header's name or a frequent metric's labels | 165 / 165; 177 / 177; 277 / 267; 196 / 192*; 185 / 180 | | | **Kept.** The handler fell from 20.4 to 16.4 µs. Other processes starved the third pair |
| No successor is chosen for key downloads that are within the bound | Not measurable on one node | | | **Kept.** The choice had 0.6% of the model's I/O samples |

Both deferrals had the flush loop close a gate while a segment was scheduled, open it when that was due or 16 commits waited, and flush after their first poll. Commit p50 changed
by less than 1 ms. A commit that is forwarded or that reads would miss its segment that way, so a connection's earlier commits predicted the kind. A prediction by tenant would have let the time of a
refusal reveal whether a tenant exists.

The second deferral gains 4 to 6% of the I/O threads and 3% of one node, which would be about 1.5% of the model. It costs some 700 lines, applies only to HTTP/2, and adds a
case to the bound of arrival times. It recognizes a commit by the first keys of its body, because the path is compressed with the connection's state. And a query waits until the commits before it are decoded.

## Wrong guesses

- I expected 29 µs from the first deferral and 33 from the second, which is what those stages gained behind the proxy. In the first, sequencing did fall by 9 µs, but the handler ran twice and gained nothing.
  In the second, the interception and its copy cost 5 µs, and queries cut the batches short. Context switches rose by 10 to 20%, probably because a batch wakes a second I/O thread.
- I expected that some layer would be large enough to remove. The largest function of the handler has 1.2 µs.

## What stands in the way

- **A wake-up and a read for each arrival,** 17 to 33 µs. Commits and queries share a connection, so the node cannot leave a socket unread without delaying queries.
- **The HTTP/2 libraries,** 36 to 41 µs. A server of our own might take a quarter of that. It was not tried, because flow control, HPACK and the defences against abuse would be ours to keep correct.
