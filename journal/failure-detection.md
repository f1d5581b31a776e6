# Deciding that a node has failed

A takeover seals a stream that 200 tenants share, so a false one costs about as much as a real
failure. A slow one breaks the 3 s target. All times here are virtual, from the simulated tests in
`crates/lantern-node/tests/simulated` on the `standard` profile.

## Options

| Option | Why not, or what it gave |
|---|---|
| Each node writes a heartbeat to the bucket every second | 15 nodes cost $0.27 an hour, above the whole idle budget, and a brown-out looks like 15 failures. Not built. |
| Gossip with an accrual detector (`chitchat`) | It brings its own sockets and clock, so it would not run in the seeded simulation. Not built. |
| Direct probes, and any node acts on its own suspicion | An isolated node suspects everyone and takes their tenants, which they take back. Not built. |
| Direct probes that carry suspicions, and a majority decides | Chosen. Worst tenant's commit: 1.5 s after a crash, 2.9 to 3.1 s after a pause or a partition. |

A majority does not exist when half of the nodes die, or in a cluster of two. The first idea was to
watch whether the suspect's stream still advances. That fails for an idle node, whose stream stands
still although it is alive, and a node with dedicated streams has no single stream to watch. The
second idea was heartbeats in the bucket only while a node suspects someone. That flaps: once the
majority has evicted the isolated node, it suspects nobody and stops writing, and the isolated node
concludes that all of them are dead. So the accuser asks instead: it marks the suspects in the member
list, which every node reads each second anyway, and evicts those that do not clear the mark. With
three of four nodes losing power, the worst tenant commits after 6.6 s.

## What the tests found

- **A brown-out looked like one node's loss of the bucket.** The first rule was "no reply for 2 s,
  while most others had replies". When most requests are throttled, a busy node still gets some reply
  every second and an unlucky one gets none, so tenants moved. Now a node counts as a witness only if,
  for 3 s, under half of its attempts failed and its reads of the member list took under 0.5 s.
- **A pause of all nodes made one give up its tenants** (1 of 59 seeds). It had been paused during a
  read of the member list, so on resuming it measured a 10 s stall while the others measured none. The
  stall is now counted in the node's own timer ticks, as the probe timeout already was.
- **An isolated node kept its clients waiting.** On real processes, a node that had lost only its peers
  held requests until it read of its own eviction, and meanwhile reclaimed its sealed tenants: commits
  took up to 7.7 s. It hears no votes, but a seal while it is in a minority shows their result. It now
  treats itself as failed at that point and refuses at once. That alone was not enough, because a node
  whose clients all wait on forwards writes nothing and never meets the seal. So eviction now follows
  a failure after 0.5 s instead of 5 s, and a node with unreachable peers reads the list more often.
- **A node whose writes failed while its reads worked stayed healthy for ever**, because the read of the
  member list was the only health check. "Time since the last successful PUT" alone would fail a node
  that uploads large runs over a slow link. So unanswered PUTs trigger a small test write, and only its
  delay counts. Peers that hear of a stall test a write too, or idle ones would vouch for a bucket that
  accepts nobody's writes.
- **Five nodes took over instead of three.** Between a router's own suspicion and the majority, it asks
  another node to relay. That node saw the majority a moment later and took the tenant itself. A
  forwarded request now says whether its receiver is a relay or a successor.

## Congestion

With 40 million rows on 15 machines and no injected fault, 2,500 tenants were taken over in a minute.
Queries on large cold tenants filled a node's link, its probes took over 1.5 s, and its successors were
cold and filled theirs. A longer timeout for good would miss the target for pauses, so the timeout now
rises to 3 s only after signs of congestion, and any reply counts as life. The price is that a real
pause within 2 minutes of such a sign takes 1.5 s longer to detect. In the simulated test with one-way
delays of up to 1.5 s no tenant moves. The downloads that caused it are paced too.

The first value, 4 s, broke the 10 s promise: when three of four nodes then paused, the timeout, the
challenge and the takeover added up to 9.4 to 10.1 s on real processes. The challenge is now 0.75 s
shorter as well.
