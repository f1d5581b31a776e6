# The SDKs hedge a slow attempt, and never cancel it on a timer

## Problem

Behind a load balancer, a request to a paused node waited 23 s or more, and a maintenance call its whole timeout, because the probe reached another node.
The timer that ended such an attempt also cancelled healthy uploads whenever other processes shared a slow link. [Two earlier trials](bugs/dead-pooled-connection.md) of a second attempt after 3 s
fixed the first case, and failed every commit on a slow link. That entry concluded that a client sees the same in both cases.

It does not. On a congested link the probe is slow too, and its duration had been discarded.

## Options

| Option | Verdict |
|---|---|
| A shorter timer that cancels the attempt | It restarts every healthy slow call. Not built |
| The node sends a heartbeat on the request's connection | It is exact, but hyper sends no interim responses, an early status 200 hides errors from load balancers, and a buffering proxy hides the heartbeat. Not built |
| A second attempt after 8 times the slowest recent call of that size | A new client has no history, and a burst of uploads is slower than any history. Not built |
| A probe as large as the request | It adds as much load as the second attempt. Not built |
| **A second attempt after 3 s plus one probe duration for each KiB of the body** | Chosen |

TCP delivers at least one packet of about 1.4 KB in each round trip, whatever else uses the link. The bound therefore needs neither an assumed bandwidth nor the uploads of other clients, and the
process-wide count of bytes in flight is deleted. A wrong hedge costs bandwidth and never the call, since the first attempt continues.

## Results

The commit and the checkpoint behind a blocked connection finish within the 6 s that their test allows. On a relay that shares a link packet by packet, 16 commits of 15 kB at 160 kbit/s, and three processes with
40 kB each at 32 kbit/s, are each sent exactly once.

## Costs

- A healthy call that takes over 3 s is sent again. A query then runs twice. Commits, compactions, restores and copies join the first copy by their request id.
- The relay has no packet loss. A connection in exponential backoff can be slower than the bound.

## Quick hedges and padded probes

A load balancer without health checks sends a third of all copies to one paused node of three. No schedule bounds that; it can only make a long call unlikely. The shares below are calculated for random routing.

| Option | Commits over 10 s | Verdict |
|---|---|---|
| A constant 2 s between hedges | Over 0.5% | Each probe that reaches the paused node still costs 2 s without a copy, and every slow query restarts forever |
| A hedge after each answered probe, also in a retry | 0.5% | The same pauses |
| Hedges instead of probes | | A client with the nodes' URLs would no longer leave a paused node |
| **A hedge each second, beside the probes, until 8 s** | Under 0.1% | Chosen. For 10 s after a failed probe, the first one follows after 1 s |

In three runs behind nginx, with one of three nodes paused for 30 s and a busy machine, the slowest of 1,198 commits of the four clients took 8.1 s. In a fourth run without Rust it took 9.2 s.

For a large request, a small probe cannot tell a long path from a slow link: both answer in tens of milliseconds. A cap on the delay, or a short trial hedge, would send uploads twice on the slow link.
A probe with a body measures nothing, because a node answers `/healthz` without reading it. Headers must be read, so a probe with 14 KiB of them measures ten packets. If a proxy rejects it, the old bound applies.

- A healthy write that takes 8 s is sent up to seven times, where it was sent three times. The limit of 16 hedges for a client stays.
- A write that needs over a second and loses its progress with its connection can end later than before, if its first attempt is lost.
- Queries keep the doubling schedule, so one whose attempt and two hedges reach the paused node still takes 12 s.
- A request of 1 KiB or more gets no hedge before a probe of its attempt has been answered.
