# A transfer is judged by the bytes that it moves

## Problem

A backend reported only the end of a request, so the scheduler predicted each duration from its window. A short prediction repeated or cancelled a transfer that was
still moving, and a long one delayed the resend of a lost one. Five corrections had accumulated: a one-byte read before each large hedge, the rate of the latest large upload, a minimum delay
from the link's capacity, a flag for samples that spanned an outage, and an event for delays that assumed a slow store. Three known issues remained.

## Decision

Each attempt has a `TransferProgress`. It is overdue, and times out, by the time since its last bytes moved. All five corrections are deleted.

| Where the count comes from | Verdict |
|---|---|
| The bytes that the HTTP client has taken from the body | Not built. A socket's send buffer takes up to 4 MiB at once, which is every segment, and 3.4 s of a link of 10 Mbit/s |
| The kernel's count of acknowledged bytes, through `reqwest` | Impossible: it drops a request's extensions, so a request cannot learn its connection |
| **The same through Hyper's client** | Chosen. It costs about 250 lines for proxies and TLS, and two `getsockopt` calls for each request and one for each 100 ms |

`upload_progress_follows_the_reads_of_the_server` shows on real sockets that the count differs from the server's reads by at most the server's receive buffer.

A restore of 42 MB with objects of 16 MiB, on real processes behind `tc tbf` at 10 Mbit/s, one run each:

| Build | Result | Sent to the store |
|---|---|---|
| Before | Exit 1 after 92 s, `timed out` | 64.6 MB |
| After | Exit 0 after 74 s | 41.9 MB |

`flush_policy` on the `standard` profile has the same p99 (100 ms) and the same 818 PUTs a second before and after. A node was also run by hand against a TLS endpoint: with a trusted certificate, with
`AWS_ALLOW_INVALID_CERTIFICATES`, through a CONNECT proxy, and with an untrusted certificate, which it refused.

## What a count does not tell

The design review proposed one fixed delay for every attempt that has stopped. Each row is a test that failed with a simpler version, or a case that the review had missed.

| Case | Rule |
|---|---|
| A link falls to 5% of the load, and 30 connections get a turn every 4.7 s | An attempt also gets twice the interval that the moving transfers have just seen. Without that, the oldest slot was resent every 2 s, and 71% of the link carried records instead of 82% |
| A proxy acknowledges a body at once and forwards it slowly | The idle time of large responses is learned for each byte, and each repetition waits four times as long as the last. This is a prediction again, but it is zero on a direct link |
| One connection trickles while the others are fast | It is overdue once a later transfer was eight times as fast. Below 1 kB/s it times out |
| Half of all writes hang, and some return after seconds | The usual idle time is the lower quartile of 16 responses. A mean would rise with the late ones. An overdue attempt counts towards a stall only if no later one was timely |
| The store takes 2.5 s for every write | After three late round trips, that is the store's own latency. Learning it gradually stopped where the target equalled the latency, with a small window |

## Prompt resends

The eight oldest slots are resent 250 ms after their delivery, also on a stalled link.

| Their limit | Result behind a buffering proxy whose link falls to 5% of the load |
|---|---|
| A quarter of the estimated capacity | 1% of the link carried records at write version 4. The estimate is outdated for 16 s, and the resends of that time filled the proxy |
| **Four resends for each fast response, at most 16 saved, and 8 kB/s beyond that** | 66% in the first 90 s, and over 80% in 180 s |

I first resent only segments promptly. With half of all writes hanging, the log still stopped for 10 s: the end record is a small write with one hedge every 2 s, and confirmations wait for it.
The first 16 hedges of such a write now replace each other as soon as they are overdue.

## Cost

- Behind a proxy that buffers whole bodies, a sudden slowdown wastes more of the link than before: 66% carried records in the first 90 s, where 84% did. Such a proxy also causes a few needless hedges of the first large uploads.
- Only Linux reports acknowledged bytes. Other systems behave as behind such a proxy.
- The client no longer sets TCP keepalives. A connection is closed after 4 idle seconds, and every request has a timeout.
