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
- The bound is loose on a long path, since TCP usually has many packets in flight. A 1 MiB commit gets no hedge within 30 s at a round trip time of 30 ms.
- The relay has no packet loss. A connection in exponential backoff can be slower than the bound.
