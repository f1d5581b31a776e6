# Small commits are not refused for CPU time, and queries yield cores to them

## Problem

Queries must not cause refused commits, and two measurements showed refused commits beside running queries.

1. A node on two cores acknowledged 12,000 commits a second without a refusal. With 2,000 queries a second beside them, it refused 13 to 65% of the commits.
2. At full size, a zone was lost, and 68,424 commits of the largest tenant failed. They went on failing for a minute after the zone had returned.

## First trace: two I/O threads on one core

In `/proc/PID/task/*/schedstat`, each of the two I/O threads ran for 0.43 to 0.52 of the time, and waited for a core for as long, while the compute threads ran for 0.9.
The I/O threads have seven times their kernel weight. A record of `sched:sched_switch` showed that three quarters of an I/O thread's switches went to the other I/O thread.
**Both were on one core, and queries had the other.** An I/O thread sleeps whenever its queue is empty. No core is idle when it is woken, and Linux evidently puts it on
the core of its waker. This explains why ["one query at a time"](executors.md) had not helped: one query keeps the second core from ever being idle.

## Second trace: refusals that sustain themselves

I assumed that the failure at full size had the same cause, but the owner of that tenant had 1.9 of its four cores idle. Its queries took 0.6 cores. Its I/O threads
took one, which is all that one HTTP/2 connection can use, and refused 10,500 commits a second in order to execute 1,600.

On saturated I/O threads, a small commit waited for one of six turns, and a turn lasted for a round of the thread's queue. Refusals made the rounds long. Each came back
as a retry, and the waiting commits kept the threads marked as saturated. The tenant offered 3,000 new commits a second, so nothing ended that state. This queue had
been repaired twice already, with extra turns and with a lane of its own.

Its premise no longer held either. A refusal pays for the socket, the HTTP/2 frames and a reply, and [a direct commit](direct-commits.md) adds only about a third to that.

## Options

| Option | Verdict |
|---|---|
| Pin each I/O thread to a core | Tried with `taskset` on a busy machine. Goodput was 7,031 and 3,312 against 7,448 and 7,447 |
| `SCHED_IDLE` for compute threads, whose cores Linux then treats as idle | Not built. An unprivileged thread cannot leave that policy, so any other process could starve the queries |
| Keep the turns, and defer queries while a commit waits for one | Built, as the middle column below. It ends the first problem, and cannot affect the second |
| An extra turn for every refusal, instead of every tenth | Not built. It would still refuse commits while cores are idle |
| Refuse all queries while commits wait | Not built. One tenant's excess commits would stop every neighbour's queries |
| **No turns. A commit of up to 16 KiB always runs, and queries yield cores to I/O threads that have a backlog** | Chosen. Queries keep a quarter of the CPU time |

The turns, their lane, the extra turns and the sampling of saturation are deleted. The I/O pool has a backlog exactly while more than one of its threads is awake, which needs
no state. The reserve of queries is a time and not a thread count, because a quarter of two cores is less than one thread.

## Measurements

`lantern bench churn --nodes 1 --node-cpus 0-1 --tenants 20 --preload 3000 --duration 5 --max-attempts 1 --node-flags '--cores 2'` ran on an otherwise idle AMD EPYC machine,
with the builds side by side, three times. The middle column is from a faster machine, where the first had 8,808, 10,487 and 7,084, and 5,035, 5,449 and 5,007. Both new builds
also have direct commits, whose share was not measured apart. They lower a commit's CPU time at this rate by a fifth.

| Offered commits and queries a second | Acknowledged before | With turns and deferred queries | Chosen |
|---|---|---|---|
| 12,000 and 2,000 | 4,460, 7,893, 4,134 | All | **All**, at a p99 of 192, 130 and 180 ms |
| 20,000 and 2,000 | 3,082, 4,957, 2,240 | 14,347, 12,892, 13,345 | 15,108, 20,395, 13,119, and none refused |
| 30,000 and none | 9,847, 14,196, 8,906 | | 18,617, 25,404, 17,394; the `log` gate refused some |

With four cores, retries, 18,000 commits a second and a `SIGSTOP` of 0.8 s, the p90 was 871, 1,126 and 1,891 ms before, and 190, 285 and 375 ms after. The collapse at
full size did not occur on that machine with either build, and the full size has not been run again.

## Costs

- Queries now lose instead of commits: 40 to 70% of them were refused in the first row, against 20% before, and 83 to 95% in the second.
- Past the capacity of the I/O threads, commits wait in the sockets instead of being refused. Their p50 in the second row was 0.2 to 1.3 s, and would grow in a longer run
  until the `log` or `checkpoints` gate refuses. Tenants that share a connection wait together.
- The node used 1.68 to 1.91 of its two cores, against 1.92 to 1.98.
