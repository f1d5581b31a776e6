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
