# Small peer messages share one stream

## Problem

Behind a plain load balancer, 14 of 15 commits are forwarded, and forwarding one took 490 µs of CPU time on the two nodes together. That was more
than the commit itself.

## Roofline

The forwarder has to write 6 KB to a socket, and the owner has to wake up and read it. The replies of one segment can share a write and a wake-up.
On a virtual machine with cold CPU caches, that is about 70 µs.

## Options

| Option | Verdict |
|---|---|
| A peer message with a list of commits, and one reply | Not built. At 15 nodes, a node sends a peer one commit every 8 ms, so without a wait nearly every list has one. The reply would also wait for the slowest commit |
| An upgraded HTTP/1.1 connection with raw frames | Not built. It needs its own keep-alive, flow control and TLS negotiation |
| **Frames in the bodies of one HTTP/2 request** | Chosen. Whatever is ready shares a write, in both directions, and a lone message still saves its headers and stream state |

The stream is below `PeerTransport`, so routing, deadlines and the simulation are unchanged. It also carries forwarded queries, the readers' updates
and queries, and a query's reads from cache homes.

What an HTTP/2 request had provided is now three kinds of frames: `Cancel` for a reset, `Failure` for a panic, and `Closing` for the last accepted
id of a `GOAWAY`. A message that is still in the sender's queue when the stream breaks counts as not sent.

## Measurements

Two nodes took 700 commits a second, of which `--no-follow-owner` forwards half. All four combinations of build and flag ran side by side on four cores of a
heavily shared machine, three times for 10 s. The new build also has the [new executors](executors.md), whose share was not measured apart.

| CPU µs of both nodes | Before | After |
|---|---|---|
| A commit that is sent to its owner | 466, 497, 451 | 484, 459, 424 |
| A commit with `--no-follow-owner` | 630, 643, 598 | 603, 606, 562 |
| So, added by forwarding one | 335, 298, 294 | 238, 294, 276 |

That is about 13% less, and **far from the goal of 90 µs**. At this rate nearly every message is alone in its write, and costs the owner a wake-up with cold caches.
In a profile, the forwarder's HTTP/2 connection with its socket write was the largest part, followed by the owner's wake-up and read. Encoding and decoding the message's
header took a tenth. Higher rates, at which messages share writes, were not measured.
