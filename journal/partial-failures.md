# Faults that leave a node partly working

Failure detection assumed that a node has the bucket or lacks it, that most nodes are healthy, and that a link
fails in both directions. Each assumption cost an outage without end. The table has the time to the first commit
through a healthy node, on real processes behind loopback proxies that stall connections: one run each, on a busy
machine, 0.1's release build against a development build.

| Fault | 0.1 | Now |
|---|---|---|
| The owner's uploads above 1,500 bytes hang | None in 25 s, all nodes ready | 5.1 s |
| Two of three nodes lose the bucket | None in 25 s | 4.8 s |
| Two nodes lose each other; the same in one direction | None in 25 s | 4.4 s; 4.1 s |
| Three nodes all lose each other | None in 25 s | 7.4 s |
| One of three nodes accepts no peer connections | 3.0 s, but it kept rejoining and was ready | 2.8 s, not ready |
| A `patch`, sent to the owner, reads the bucket that the owner has lost | 20.3 s | 4.1 s |
| The owner pauses, and 2.5 s later a second node: slowest of 36 Python SDK calls | 12.1 s | 8.1 s |

## Transfers that hang above a size

Any successful PUT reset the stall, and the test write was small.

| Option | Verdict |
|---|---|
| Count the age of the log's oldest unconfirmed record | Not built. It misses blobs and runs, and ends when the node drops its tenants, so the node would rejoin. Idle peers would vouch for a fault that all share |
| Pad the test write, a create of the member list | Not built. A store may reject it before reading the body |
| Track the smallest size without a success, and have the node and its witnesses test that size on a fresh key | Chosen. With the fault on all five simulated nodes, no tenant moves |

The test is capped at 128 KiB. At 2 MiB it would also catch a proxy's 1 MB limit, but the tests of all nodes
could then fill a slow link and sustain the stall that they measure.

At first a stall counted from the start of the test. On the `hostile` profile that caused a false takeover in 1 of 385
seeds, against none of 400 for 0.1, probably because an attempt and its hedge were both lost. It now counts 1 s later,
which raised the first row from 3.8 s, and none of 339 seeds failed; so few failures do not prove the cause.

A single witness needs longer times than a majority, because in a brown-out one idle node can be lucky.

## An even split

Probes cannot tell the two sides apart.

| Option | Verdict |
|---|---|
| The side with the lowest id wins | Not built. If no client reaches that side, all tenants are down instead of half |
| Each side takes the tenants that it is asked for | Not built. With clients on both sides they move back and forth, and each move seals a shared stream |
| The first side with a blocked request evicts the other | Chosen |

A host that is cut off from its clients still holds their last requests, so only a request that arrived after the
link broke counts. An older one is refused as soon as the owner is known to be alive, and its retry counts.
The price is that an even split with clients on both sides now costs a takeover and half of the capacity.

## Held requests

- A request on a failed node ended only if it waited for the log. One rule now covers every operation. It is
  armed after 0.5 s by the timer that a commit had anyway, so a normal commit subscribes to nothing.
- The hold timeout began after the first attempt, which a partition stretches to the probe timeout, so a request
  was held for up to 1.75 + 8 + 1 s. It now includes that attempt.
- An evicted node rejoined when it reached its peers, whether or not they reached it. In the simulation it was
  ready in 218 of 300 samples. It now asks them to probe it first.
- The paused successor was not the nodes' fault: the simulated test passed before any change, at 7.5 s. The SDKs
  took 5 s to leave each paused node, and the gain above is from their shorter timeout.

## Panics

Restarting a loop would keep whatever state it left half changed, while an exit is a crash, which is tested.
Making every detached task fatal needs no marking, but one tenant's bad record would then end each successor in
turn. So tasks are marked with `spawn_critical`, and a test checks that an idle node runs no other kind.

## How long a minority waits

It waited a fixed number of ticks after a challenge was cleared. Its own probe timeout and the challenge came on top, and ticks
stretch while the list is written, so the window was narrow: 2.5 s let a minority win, and 4 s reached the 10 s bound. It now waits until
its first failed probe is one interval and two congested timeouts old. A three-way split of congested nodes took 9.4 s
before, and now takes under 9 s. With a congested timeout of 6 s, the old rule let one node evict two.

## A crash loop

One of three nodes was dead and another crashed every 1.6 s, which kept tenants from committing for 16 s.

| Variant | Result |
|---|---|
| Each node counts the evictions that it sees, and avoids such a successor | 16.3 s: the node was still the home of some tenants |
| It is no home either | 2 of 10 seeds took 13 and 16 s, probably because a new process does not know its own past |
| **16 bits of a node's id are a hash of its address, so all nodes count the evicted ids in the member list** | Under 10 s in 30 of 30 seeds. No format changes |
