# One member writes the member list in batches

## Problem

Every join, stream registration and eviction was a compare-and-swap of `cluster/members` by the node that wanted it, and each round has one winner. Starting 200 nodes took 7,782 PUTs.
For a restart of all nodes, each joining node stored a request in the bucket and read those of all others four times a second. At 150 nodes that is 90,000 GETs a second, against a limit of 5,500.

## Roofline

A key takes between 1 and 15 writes a second. Any number of changes need one write while a member is alive, and two after a restart of all nodes.

## Decision

- A node computes its change as the difference between two lists, so no caller knows about delegation. A change applies only while the sender's entry is as the sender read it. Without that condition, a delayed join would evict the
  next process at its address, which then never rejoins.
- The list writer is the oldest healthy member that has answered a probe. The sender reads the result from the bucket, and writes it itself if it is missing. Nothing depends on agreement about the writer.
- Other members wait 1 s longer before they write an eviction or a challenge. A node still clears its own challenge at once.
- After a restart of all nodes, each waits 0.2 s × ln(rank) for a random rank. A uniform delay is either too long for the last node or too short to separate the first two.
- A pending write reads the list every 0.4 s. Its loser would otherwise learn the result only after a backoff of up to 6 s for 409 or 503.
- Reports cause a new view at most every 10 ms.

| Rejected | Why |
|---|---|
| Store the last writer in the list | It needs a new field and a handover at each drain. The order of the members says as much |
| Write first, and delegate after a lost round | The uncontended case saves 0.1 s, but on a store that rejects overlapping writes, the first round of 150 has no winner |
| Requests in the bucket, read by one node | A message is free and faster, and the joining nodes reach each other |

## Wrong guess

The first version retried a throttled write with its original batch. At one write a second, a change then waited for two intervals, its sender timed out and wrote too, and 40 joins took 6.3 s. A throttled write now starts again with the larger batch.

## Results

On virtual time, 50 of 150 nodes failed with 450 busy and 1,500 quiet tenants on one partition. The slowest commit took 2.1 s after a crash, and 3.7 s after a power loss. The test keeps the second case, since each takes minutes of CPU time.

The other figures are from real processes on four shared cores.

| Scenario | Slowest commit |
|---|---|
| 10 of 30 nodes killed, with 300 tenants and 1,100 reads a second | 2.0, 1.8 and 2.2 s |
| 20 of 60 nodes killed, with 1,500 tenants | 10.0 s in one run. It says little: the cores were saturated, commits took up to 25 s before the fault, and only 443 requests were throttled |
| One of 15 nodes paused, on `hostile` with one write a second to a key | 3.3 to 4.9 s in 8 trials |
| All 5 nodes restarted, on that store | 7.2 to 14.8 s in 8 trials |
| The same, after the next change | 6.0 to 8.6 s in 12 trials |

The restart was first blamed on the member list alone. But the start-up probe of conditional writes wrote one key in three rounds, and its last two writes conflicted with each other. It now tests each condition on its own key, in two rounds.
