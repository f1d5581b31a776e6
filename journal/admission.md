# Detecting overload and refusing fairly

One limit for all tenants, lowered until the saturated resource recovers, gives max-min fairness without
knowing the node's capacity. The hard part was the signal.

## The signal for CPU saturation

The first signal was the delay of a timer on the I/O threads. It never fired: a task that a timer wakes
overtakes the requests that wait in socket buffers and in Tokio's global queue. The delay stayed at 1 to
40 ms while commits took 1 to 2 s. The second signal is that no thread of the pool has parked for 100 ms.

One node, `--cores 1`, pinned to a core that two busy loops share (it gets about 0.35 of it), offered
5,000 commits/s with one attempt each. One run of each on a shared machine, so only the large
differences mean anything.

| Signal | Refusal p50 / p99 | Goodput | Peak memory | What refused |
|---|---|---|---|---|
| Timer delay | 1,501 / 3,957 ms | 1,430/s | 412 MB | The request memory |
| No thread parks | 29 / 388 ms | 1,179/s | 272 MB | The CPU limit |

Goodput is low in both because a refusal is not free. From these runs, receiving a 5.5 kB request over
HTTP/2 and answering 429 costs roughly 40 µs, against about 170 µs for a commit with its background
work. At twice the capacity that would allow about 70% of the capacity as goodput; 85% needs a refusal
under about 22 µs, nearly all of which is spent before admission sees the request.

The signal has a blind spot: with more I/O threads than cores (8 on one core), some thread always parks,
and latency rose to 2 s with no refusal. `--cores` must not exceed the cores that the node really has.

Busy threads alone are not enough either. On a machine that other processes saturate, a node with five
commits a second would throttle itself to no purpose, so the limit falls only above 1,000 requests a
second.

## Retries

On 15 machines, one slower node collapsed to about 400 commits/s: its refused commits were retried at
25,000 a second, refusing them kept its threads from parking, and the limit wound down to its floor. Its
load, which counts admitted commits, looked low, so it was given more tenants. The limit now stops falling
at three refusals for each admission, and a node that refuses says so in its probes and sheds tenants.
These two changes have unit-level evidence only.

## Queries

The first design lowered a limit on each tenant's running queries while the pool was saturated, and
refused at the limit. With a low threshold it refused the burst of held queries after a takeover (588
refusals in one run of three faults, even at 32 running queries for each thread), and with a high one it
let hundreds of queries queue ahead of neighbours and checkpoints. A burst and a standing queue look the
same by count and differ in time. So queries now wait for a permit outside the pool: up to 1 s normally,
and 25 ms once any has timed out.

## Large commits and a hot tenant

One node with `--cores 4`, 1,000 commits/s on 200 tenants, 3,800 more on one of them, and eight 31 MiB
commits (0.7 to 1.3 s each) on another tenant: the other tenants had p99 134 ms and a maximum of 174 ms.
One run, on a shared machine.

## The queue was not at the bottleneck

While the I/O threads were saturated, small commits were parsed and sequenced on the write pool, and the `cpu` gate watched that queue. But that is only
27 of a commit's 125 µs at such rates. The queue drained, few commits were refused, and the backlog stayed in the sockets, where every refusal waited too.
The I/O threads had exactly the 56% of two cores that their `nice` value gives them.

A queued commit now takes its turn on the I/O threads, so it waits behind the arriving requests, and their backlog appears in the fair queue. The gate is also
asked on the request's headers. The threads count as saturated for 1 s after the last sign, since refusals let them park.

| One node on two cores that it shared with other processes; one run each | Offered | Goodput | Refusal p50 / p99 ms |
|---|---|---|---|
| Before | 14,000/s | 12,382/s | 778 / 2,308; void, the generator lagged by 16 ms |
| After | 16,000/s | 10,946/s | 5 / 91 |
| After | 24,000/s | 12,118/s | 6 / 91 |

On an idle machine, refusals then had a p99 of 17 ms at twice the capacity; [the manual](earlier-measurements.md#one-node-beyond-its-capacity) has the runs. Two faults remain:

- One connection with 28,000 commits a second had a goodput of 5,810. I suspect that turns wait for the connection's busy task. A task of its own for
  each turn was built, but the machine was too busy to measure it, so it was not kept.
- Commits get a few turns for each round of the I/O threads, with no floor. On 0.84 cores, 28,000 a second left a goodput of 145. The earlier design had 2,323
  of 26,000 on 1.22 cores, with replies after 6 s.

The second fault [is fixed](goodput-floor.md).
