# Handling a segment's commits together

## Problem

A commit that arrives alone runs on cold CPU caches, and then waits for its segment anyway. After [direct commits](direct-commits.md), the I/O threads took 135 µs for one
at 1,667 a second, with a tenth of a query and the bucket requests. The goal was about 80. **It was missed, and nothing below was kept.**

## Upper bounds

The setup is that of the direct commits' measurements. Each variant was a few lines that ignored latency, and all ran side by side, three times.

| Variant | µs of the I/O threads | Commit p50, ms | Query p50, ms |
|---|---|---|---|
| None, twice | 146, 147; 128, 125; 133, 135 | 60 to 62 | 1.6 to 1.8 |
| Commits wait for a tick of 20 ms, before the handler | 128; 116; 119 | 71 to 73 | 1.6 |
| At least 1 ms between two parks of an I/O thread | 131; 117; 121 | 61 to 63 | 2.4 to 2.6 |
| At least 2 ms | 126; 101; 104 | 62 to 63 | 3.5 to 3.7 |
| 64 replies in one write instead of 16 | 142; 128; 135 | 61 to 62 | 1.7 |

Fewer wake-ups gain the most, but a connection carries queries too, and their median doubles. Only the tick can be made free, by aligning it with the flush.

## Groups that are aligned with the flush

The commit "Handle the commits of a segment in groups" holds a commit before its body is read, until 16 are held or the flush is 3 ms away. It does so only while all recent
commits were sequenced at once on the shared stream, because a forwarded or evaluated one could have used the time.

| Two copies of each, three times, on a slower machine | Without groups | With groups |
|---|---|---|
| µs of the I/O threads | 183, 178; 159, 160; 139, 139 | 174, 176; 153, 154; 135, 133 |
| Commits a CPU-second of the node | 2,804, 2,846; 3,312, 3,299; 3,746, 3,711 | 2,895, 2,872; 3,396, 3,348; 3,762, 3,821 |
| Commit p99, ms | 151, 139; 106, 104; 102, 102 | 179, 143; 104, 103; 100, 100 |

I expected 12 µs, and it gained 6. A fifth of the commits arrive too near a flush, groups are half the size of the tick's, each held commit is polled once more, and the timer
adds 0.05 wake-ups for each. That is 2% of this small node and under 1% at full size, for one more controller on the path of every commit. So it was removed again.

## Rejected by arithmetic

| Idea | Estimate | Why not |
|---|---|---|
| HTTP/2 framing and HPACK of our own, with a route that needs no `Request` | 45 of 247 µs on the Intel machine | It would replace a well-kept library on a port that faces the network |
| `h2` without `hyper` | 10 of 247 µs | It needs our own preface detection, keep-alive, shutdown and flow control of replies |
| Cheaper applies | A few of 28 µs | At full size, the key lookups take 8 µs, and no other step takes 4 |
| A forwarder sends its commits just before the owner's flush | 50 of about 200 µs that forwarding adds | One peer gets only 2.4 commits for each flush, and each group needs a timer and a prediction of another node's flush |

In a profile of two nodes, forwarding added 53 µs for the sender's connection, 30 for routing and encoding, 65 for the owner's wake-up and connection, and 35 for its task and
decoding. Its goal of 90 µs is below the cost of one write and one wake-up.
