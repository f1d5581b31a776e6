# The cascade on one machine and in virtual time

**Problem.** At full size, short pauses of five hosts and of five bucket shards made release 0.4.1 declare live nodes failed seven times. 99,823 commits failed, most of them 90 s after the trigger had ended.
Steady starvation alone started no cascade. Only scripts on 40 machines could inject that fault, so no test could show a fix or a regression.

## One schedule for three users

`lantern-contention` computes the whole fault from a seed. The node's tests, the seeded simulation and `lantern bench` all apply it, and separate machines need no channel to agree on it.

| Question | Options | Choice |
|---|---|---|
| How does a part of the bucket stall? | The existing `held_write_probability` draws for each request, so a retry or a hedge escapes it. SIGSTOP needs several simulators | A hash puts each key into one of 20 shards. Every attempt on such a key hangs, and so does each listing, while other keys work. That is what misled the witnesses |
| How does a simulated node starve? | The existing jitter delays single tasks, so a timer can run while the task that it judges does not | All tasks stop together, and the clocks run |
| How does a real node starve? | The first run at full size used real-time threads, which need root. SIGSTOP alone leaves the cores idle, and the planner reads idle time as spare capacity | SIGSTOP, and a spinning thread on each of the node's cores meanwhile. It stops all cores at once and spares the host's other processes, so **compare only runs that both use it** |
| Which verdicts are false? | The logs are on other machines. A generator does not know which host has crashed | The failures of `GET /v1/cluster` whose process, by its uptime, ran before and after them. This works on 0.4.1 |
| Which host crashes? | A host that asks at the time of the crash may be paused, hear of the successor, and crash too | Each asks its node 5 s earlier, which outlasts a pause. A move at that moment can still give no crash or two |

## The sweep in virtual time

Six nodes have 60 tenants, 60 commits and 12 queries a second, and 120 reads a second. Counts are sums over the seeds. A member that is declared failed twice counts once, and owner changes include takeovers.
"New" is `74caf330`, which has the [new detector](verdicts.md) and the [new checkpoints](checkpoints-under-overload.md), but not yet the new planner or caches.

| Trigger | Seeds | 0.4.1: false verdicts | Failed commits | Slowest, s | Owner changes | New: false verdicts | Failed commits | Slowest, s | Owner changes |
|---|---|---|---|---|---|---|---|---|---|
| One shard stalls for 8 s | 6 | 4 | 0 | 18.7 | 71 | 0 | 0 | 6.1 | 0 |
| Two, for 4 s | 6 | 0 | 0 | 3.9 | 0 | 0 | 0 | 3.9 | 0 |
| Two, for 8 s | 6 | 3 | 0 | 15.7 | 45 | 0 | 0 | 7.9 | 0 |
| Two, for 16 s | 6 | 7 | 33 | Failed | 60 | 0 | 0 | 15.9 | 0 |
| Five, for 8 s | 6 | 0 | 0 | 8.7 | 0 | 0 | 0 | 9.6 | 0 |
| `contended` at size 0.5 | 3 | 5 | 0 | 15.0 | 118 | 0 | 0 | 5.3 | 68 |
| **Size 1** | 3 | 7 | 0 | 25.1 | 121 | 0 | 0 | 8.2 | 68 |
| Size 2 | 3 | 8 | 114 | Failed | 172 | 0 | 0 | 22.9 | 63 |
| Size 3 | 3 | 9 | 4,248 | Failed | 146 | 0 | 35 | Failed | 101 |
| Size 1, for 30 s | 3 | 7 | 0 | 15.9 | 116 | 0 | 0 | 12.3 | 67 |
| Size 1, for 240 s | 3 | 6 | 0 | 20.0 | 159 | 0 | 0 | 9.3 | 85 |
| Size 1, at three times the load | 3 | 6 | 2 | Failed | 174 | 0 | 0 | 7.6 | 45 |

- **A false verdict made the outage longer than the stall.** One shard that stalled for 8 s delayed a commit by 18.7 s, because the takeover needed that shard too.
- **A larger fault was not always worse.** Five stalled shards failed no node, and one did in four of six seeds. A wide stall also fails the witnesses' trials.
- **The 10 s bound still fails.** Seeds 1 to 3 meet it, and so its test had begun to pass. Of 19 seeds at size 1, six exceed it, with up to 20.5 s; none has a false verdict or a failed commit.
  The crash is detected at once, but each sequential step of its takeover waits for whichever shard is stalled then. That test is an expected failure again, on 20 seeds.
  With the new planner and caches, seed 4 has a commit of 14.8 s that was sent at the crash, and seed 1 at size 3 fails 116 commits.
- **Virtual time shows no lasting overload,** apart from one run of 0.4.1 at size 3. Parsing, refusals and retries cost nothing there, and the data is small. I had expected the scaled thresholds to be enough.

## The model with real processes

`scripts/benchmark-suite.py contended` has six nodes of one core, 150 tenants, 500,000 rows and `--memory-limit 1024MiB`. **Each row is one run with seed 1,** of builds without link-time optimization,
on a machine whose load average was 40 to 130 on 32 cores. The fault lasted 120 s unless stated, and 55 s of load followed. "New" is `357bd6e2`, which also has the new planner and caches.

| Nodes | Commits, queries and reads a second; cache | Failed commits | Slowest acknowledged, s | Failed queries | False verdicts | Moves; takeovers | Normal after |
|---|---|---|---|---|---|---|---|
| **0.4.1** | **5,000, 150, 100; 1,200 MiB** | **1,241** | 30.1 | 11.0% | 1 | 102; 34 | See below |
| **New** | **The same** | **0** | **5.6** | **0.42%** | **0** | **23; 1** | **0 s** |
| 0.4.1 | 5,000, 150, 100; 650 MiB | 34,775 | 30.1 | 36% | 1 | 28; 20 | Never |
| New | The same | 13,071 | 30.1 | 19% | 0 | 34; 10 | Commits: 0 s. Queries: never |
| 0.4.1, **no fault** | The same | 0 | 10.2 | 7.3% | | | |
| 0.4.1 | 3,000, 150, 120; 650 MiB | 0 | 11.3 | 5.4% | 1 | 72; 46 | 15 s |
| 0.4.1, for 60 s | 4,000, 400, 400; 750 MiB and 1,280 MiB of memory | 0 | 11.9 | 15% | 1 | 34; 33 | 20 s |

The first two rows are the committed model. **The machine was busier during the first,** whose generator lagged by 50 ms at p99 against 7, which makes its latencies void and may have raised its failures.
Its last request failed during the fault, but slow queries recurred 40 s after it, perhaps from that noise. In the second row, 87 of the 111 failed queries were the largest tenant's, all within 30 s of its owner's crash.

**The third row has the signature of the full size.** 98% of the failed commits were the largest tenant's, the gate `checkpoints` made 245,000 refusals, and four fifths of the failures came from the fault's last 5 s on.
I first took it for the model. The run without a fault then showed that churn overflows those caches, so its queries fail anyway, and the bucket is at its read limit before the fault can put it there.
With caches that hold the data, 0.4.1 fails commits only during the fault. So the lasting overload needs full caches as well as the trigger. The last row's queries were already queueing before the fault.

**Not measured:** a run of the committed model without a fault, repetitions, other seeds, and the agents on separate machines. Their test runs on one machine, and starts no new node.

## The new release with full caches

This is the fourth row. Its generator lagged by 33 ms at p99, so its latencies are void. The analysis uses its logs and its metrics, which are sums over the nodes.

**What the run shows**

- **Commits failed only during the fault.** All 13,071 were the largest tenant's, and were scheduled between about 35 and 110 s. From 130 s on, the gate `memory` refused two requests, and `checkpoints` none.
- **That tenant stayed on a starved successor.** The takeover ended 4 s after the crash. The successor's process then used 29 to 47% of its core while logged queries waited 6 to 9 s for it, and 60 to 69% after the fault.
  One move back to the restarted node was abandoned after about 12 s, because the plan had changed.
- **Its apply was slow at first.** For about 40 s, its logged queries waited 9 to 15 s for a snapshot. The gate `checkpoints` made 24,000 refusals then, and 1,500 later.
- **The gate `memory` refused throughout the fault,** 134,262 times, although the requests of all nodes together mostly held only 40 to 250 MB, and one ledger has 644 MB. That count includes queries, and the refusals that other nodes repeated.
- **Only queries were not normal at the end.** Nearly all failures were the largest tenant's, by the gate `bucket_reads`, with the bucket at its read limit. These caches fail queries without a fault too.
- **Merges did not catch up.** Six failed because their reads were throttled until the timeout, five of them on a row file, and two of them the largest tenant's. The highest run count rose to 24, and was still rising.

**The probable cause, which is a guess.** No metric has one node's ledger by use. By the code, full memtables take 344 MB of it, the [share of checkpoints](checkpoints-under-overload.md) 129 MB, and each merge 100 MB or more.
That leaves requests the last eighth, 80 MB, or as little as 10 MB while a build exceeds the ledger, and a tenant gets half of that. A commit holds about 25 kB until it is acknowledged. So 900 commits a second fill their share in under 2 s,
which one pause or one stalled shard exceeds. Refusals of commits have then moved from `checkpoints` to `memory`, and the new share has made that more likely. The run does not show whether the successor had the CPU time for all of them.

| Would address | Change, not built |
|---|---|
| The refusals | A floor of the ledger for small commits, like that of checkpoints, and a `Retry-After` by the backlog at that gate |
| Merges that hold memory while they wait | A merge counts as cached if its indexes are, but it also reads rows. It should check the row files that it copies |
| The guess | A metric of the ledger by use |
