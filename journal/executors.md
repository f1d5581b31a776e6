# Executors that wake no second thread

## Problem

A query was scheduled on a compute thread six times, and paid 0.8 to 1.2 ms for waking, parking and clock reads. A small commit caused about
one context switch on the I/O threads. In one cluster, forwarding also used the low-priority write threads.

All three pools were Tokio's work-stealing runtime. Its source explains the counts:

- A task from another pool wakes one worker. That worker finds the task, stops searching, and wakes a second one to search in its place.
- A task that wakes itself, as every query did once a millisecond, wakes another worker, which may steal it.
- Two ready I/O tasks wake a second thread, although each takes no longer than the wake-up.
- A task that another one wakes waits in a slot that no other thread can steal from, even behind a long poll, and holds its grant of a core meanwhile.
- Each pool had a reactor. `peer_connections.rs` called `tokio::spawn` inside a shared future, so a connection stayed with the pool of whichever task
  polled that future first, such as the planner's on the write pool.

## Roofline

A query needs one wake-up of a compute thread and one of an I/O thread. A commit needs at most one wake-up, when it arrives.

## Options

| Option | Verdict |
|---|---|
| Yield only if a task waits | It removes the wake-ups of yields, but not the second searcher, and a timeout could no longer cancel a query |
| Run a short query on the I/O thread | Its cost is unknown in advance, and commits would wait for it |
| One I/O thread | Measured in [commit-cpu.md](commit-cpu.md). It caps the node's rate |
| Hold Tokio's spare workers in its unpark hook | A held worker counts as searching, so Tokio would wake nobody for a task from another pool |
| **Two small executors on `async-task`** | Chosen |

The CPU pools have one queue, and unpark exactly one thread for each task. A yield unparks none, so it now costs a few microseconds and stays
unconditional. A task that ends hands its thread to the task that gets its grant. These threads use the first I/O thread's reactor, so the
misplaced connection cannot recur in any code.

Each I/O thread is a single-threaded Tokio runtime, and all take tasks from one queue. A further thread is woken only when that queue has been
busy for 0.5 ms.

The cache homes' client relied on Tokio's unstealable slot to send all of a query's block requests in one message. It now uses `call_after_poll`.

## Measurements

**The goal of half the CPU time for a commit was missed by far.** `lantern bench churn --nodes 1 --tenants 50 --preload 5000 --rate 1667 --query-rate 167` ran for
25 s, with the old and the new build side by side on the same four cores of a heavily shared machine. The four seeds are in the same order in each cell.

| | Before | After |
|---|---|---|
| CPU µs for each commit, with its tenth of a query | 372, 322, 329, 383 | 382, 303, 322, 369 |
| Times that an I/O thread was scheduled, for each commit | 1.25, 1.39, 1.32, 1.22 | 0.85, 1.00, 1.02, 0.82 |
| Times that a compute thread was scheduled, for each query | 4.1, 4.3, 4.5, 3.8 | 2.4, 2.6, 2.8, 2.2 |
| Commit p99, ms | 113, 114, 115, 116 | 114, 113, 113, 120 |
| Query p99, ms | 57, 40, 68, 47 | 48, 34, 28, 51 |

Three earlier runs of 12 s on three cores showed no gain in CPU time, and a commit p99 of 141, 129 and 136 ms against 122, 118 and 221.
The counts include preemptions by other processes. No core was ever idle, so no wake-up had to interrupt a halted one, and an idle machine was not measured.

I expected the wake-ups to cost 30 µs a commit, and they cost about 7. The profile of the I/O threads is flat. Of 288 µs, HTTP/2 and its socket calls took 63,
the S3 client 40, sequencing 38, parking 31, parsing 22 and the log 15. The same HTTP/2 code took 44 µs for a commit at 1,667 requests a second, and 237 µs for a query at
167 a second, so its time is mostly cache misses after each wake-up. These steps were therefore estimated from the profile, and not built:

| Step | Estimated gain, µs | Cost |
|---|---|---|
| Sequence the commits of a segment together, just before its flush | Up to 50; [an earlier trial](commit-cpu.md) gained 22 to 31 | A late batch misses its segment |
| Parse into the record, without `Value` trees | 15 | A second implementation of the canonical JSON and of the fingerprint |
| `hyper` directly for bucket requests, with a cached signing key | 15, and less with fewer requests | Request signing, proxies and endpoints of our own |


One node with `--cores 2` on one core of a shared machine, offered 7,000 commits a second with `--max-attempts 1`, in two alternating runs:

| | Before | After |
|---|---|---|
| Commits a second | 4,227; 4,842 | 4,880; 6,117 |
| Share of the core used | 0.91; 0.92 | 0.97; 0.97 |
| p99 of refusals, ms | 51; 138 | 21; 14 |
| Failed queries of 301 | 42; 28 | 6; 0 |

## Idle cores on a saturated node

At full size, a node that refused 10,000 commits a second used 2.55 of its four cores: 1.7 on the I/O threads, and 0.35, 0.3 and 0.2 for checkpoints,
queries and merges. Those three are in the ratio of their weights in the fair queue, so that queue was the limit, and not the kernel.

On saturated I/O threads, a small commit takes a grant from the same queue. It holds that for a whole round of its thread's task queue, behind the
refusals, and is charged only its 60 µs of CPU time. So waiting commits held nearly all six grants, and each other class got as little CPU time
as the commits achieved. Their turns now have a queue and a limit of their own.

One node on two cores was offered 11,000 commits and 1,200 queries a second for 3 s, with `--max-attempts 1`. The variants of one build ran in turn, three times. The
machine's speed varied by a factor of two, and was lowest in the third round.

| Variant | Cores used | Commits a second | Queries a second | Commit p50, ms |
|---|---|---|---|---|
| One queue | 1.72, 1.73, 1.74 | 10,312, 10,446, 5,955 | 238, 283, 60 | 104, 94, 155 |
| **A queue of their own, with 3 turns** | 1.96, 1.99, 1.91 | 11,043, 9,960, 3,537 | 1,083, 928, 647 | 92, 120, most refused |
| The same with 24 turns | 1.98, 2.00, 1.98 | 11,468, 9,504, 8,925 | 948, 650, 579 | 109, 1,391, 1,729 |
| 3 turns, and one query at a time while commits wait | 1.96, 1.99, 1.93 | 10,971, 5,844, 6,567 | 928, 808, 518 | 123, 439, 204 |

The idle time is gone, and goes to queries. With 24 turns the backlog moves back into the sockets. Far past the capacity, the new queue may cost commits: the
I/O threads then got 1.0 core instead of 1.2, despite their priority. That was not traced, and these runs are too noisy to settle it.
