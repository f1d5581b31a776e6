# Checkpoints that do not starve

## Problem

At full size, an overload outlasted its trigger. From 90 s after hosts and bucket shards had recovered, 78,722 commits failed at the gate `checkpoints`, nearly all of the largest tenant, while the bucket was at its read limit.

Four nodes of one core each show the same collapse. They have 150 tenants, 600,000 rows and `--memory-limit 1536MiB`, and the bucket allows 120 reads a second. In `cold-third`, all are killed, one restarts on an empty disk, and the others follow after 40 s.
With release 0.4.1 and 6,000 commits a second, 205,272 commits failed after their return, and the first node never recovered:

- The median checkpoint grew from 4 to 46 s, although checkpoints used under a tenth of the core and under 15 requests a second. Requests, memtables and 39 paused merges had filled the ledger, so large builds ran one at a time, each through the reads of its merge.
- The node handed over 16 tenants in 50 s, because each handover waited in that queue.
- Half of the refusals came from the gate `memory`.

An earlier prototype ended the collapse by letting checkpoints exceed the ledger, to 1.6 times its capacity.

## Does a checkpoint need cold reads at all?

| Read | For | Verdict |
|---|---|---|
| The inputs of a merge | Fewer runs, and less dead data | Not needed. It was the only read during which a build held its memory |
| Key tables, in the apply | Dead marks | Kept. A checkpoint could store the written ids instead, as a provisional snapshot does. But then a row is no longer live in exactly one part, which queries, readers, shards, history, backups and `verify` rely on, and the first query needs the same reads |
| Edge tables | The marks of deleted edges | Kept, for the same reason. A checkpoint reads them in one sorted batch, which already coalesces |

The tables are small. By my estimate a node of the full size has 200 MB of them. They were expensive only in pages of 16 KiB, one batch of 512 records after another.

## Decisions

| Rule | Gives up |
|---|---|
| A checkpoint merges nothing while it lags, the node's memtables are two thirds full, or the store is at its read limit. The due merge starts in the background | One more run PUT and manifest write for each such merge |
| A merge of uncached runs waits up to 60 s while the store is at its limit, without a permit | Space and query speed of cold tenants, for that time |
| Commits, applies and checkpoints read an index in pieces of 512 KiB while reads are scarce and the link is not congested | Bytes |
| The largest lagging tenant has 64 times the weight among the reads of commits | Its neighbours' applies are slower meanwhile |
| Checkpoints own half as much of the ledger as the memtables hold, up to a fifth. Handovers enter first, then lagging checkpoints. Merges always leave that fifth free | Requests have up to a fifth less. Merges get 40% of an empty ledger instead of 50% |
| Beside full memtables, a checkpoint is divided into builds that fit that share. One build had reserved 55% of the ledger | More runs below a `--memory-limit` of about 4 GiB |
| A tenant's commits have their own share of the ledger | A tenant can take three quarters instead of a half |

The run count stays bounded in three steps: merges of new runs read nothing and pass the cold ones, a checkpoint merges anyway from 32 runs, and it waits for a merge above 64.

## Measurements

**In virtual time,** `checkpoints_keep_up_at_the_read_limit_and_merges_catch_up` restarts one node on an empty disk at 10 reads a second. The figures are commits refused at the gate `checkpoints`, for three seeds. A temporary switch turned each rule off.

| Memory limit; queries a second | All rules off | All on |
|---|---|---|
| 128 MiB; 30 | 5, 95, 0 | 0, 0, 0 |
| 112 MiB; 60, which is the test | 247, 89, 1 | 0, 0, 0 |
| 96 MiB; 30 | 298, 166, 1,030 | 18, 120, 0 |

With 96 MiB and the first seed, turning off only the first rule gave 197, and turning off only the share or the wait of cold merges changed nothing. The test's indexes are too small for large pieces, and its polls take no time.
In `merges_of_new_runs_pass_those_of_uncached_runs`, a new tenant reaches 20 runs without the second rule, and at most 8 with it.

**With real processes,** each figure is one run, on a machine with a load average of 40 to 140 on 32 cores. The nodes did not get whole cores, and their speed varied about twofold, so only large differences mean anything.

| Scenario; commits a second | Rules | Failed commits after the trigger | Commits normal after | Peak of the ledger; of resident memory |
|---|---|---|---|---|
| `cold-third`; 6,000 | Release 0.4.1 | 205,272 | Never; 560 a second at the end | 1.22; 1.09 |
| | The first three and the share | 15,062, none after 35 s | Not within 50 s | 1.14; 1.02 |
| `overload`, five times the load for 40 s; 3,000 | Off | 602 | Not within 50 s | 1.06; 1.14 |
| | All but the weight | 297 | 25 s | 1.04; 1.16 |
| `cold-all`, a restart on empty disks; 4,500 | Off | 6,290 | Not within 50 s | 0.97; 0.85 |
| | All but the weight, with the floors below | 20,616 | Not within 50 s | 1.19; 0.84 |

The two runs of `cold-all` ran side by side and starved their generators and buckets, so they measure a slow store. They led to the weight, to the check for congestion, and to the division of builds.
No run of real processes measures one rule alone. Resident memory stayed at its peak after the ledger had emptied, which I did not trace.

The scenarios ran once more on `357bd6e2`, which has all changes to verdicts, checkpoints, placement and caches but the last two rules. Both releases ran at the same time, each on ten cores of a quieter machine.

| Scenario; commits a second | Release | Failed commits; those that the nodes had the capacity for | Commits normal after | Failed queries | Queries normal after |
|---|---|---|---|---|---|
| `cold-third`; 6,000 | 0.4.1 | 219,036; 160,414 | Never | 46,710 | Never |
| | 0.5.0 | 24,303; **1,823** | 30 s | 46,193 | Never |
| `cold-all`; 6,000 | 0.4.1 | 0; 0 | 45 s | 27,927 | Never |
| | 0.5.0 | 1; **1** | 35 s | 23,540 | Never |
| `starve-and-crash`; 5,000 | 0.4.1 | 0; 0 | 5 s | 3,388 | 15 s |
| | 0.5.0 | 0; 0 | 0 s | 2,557 | 5 s |
| `starve`; 5,000 | 0.5.0 | 0; 0 | 0 s | 796 | 0 s |

No run had a false verdict, and "never" is within the 50 s that were observed. So the 20,616 failures of `cold-all` did not recur, but both cold scenarios still fail. Their bucket allows 120 reads a second.

## The largest tenant

With the prototype, the slowest commit at full size took 25 s. That run's logs are gone, so I traced the largest tenant of the small cluster instead, and the link to the full size is an inference.

1. **Its apply was last in the queue of reads.** After a takeover, its checkpoint waited 44 s for the apply and then built in 7 s. The queue of commits' reads held about 25 entries throughout, and tenants shared it equally.
   But this tenant needs far more reads than the others, and reaches its limit first. The weight addresses that.
2. **Its own queries refused its commits.** They waited for the same apply, and held up to 400 MB meanwhile. The separate share addresses that.
3. **A refusal multiplies the delay.** The load generator's pause doubles from 1 s, with up to a half more. So four refusals cost 15 to 22 s, even if the gate is closed only in those four moments. The 10 s bound therefore needs an open gate, not a short refusal.

## What failed, and wrong guesses

| Option or guess | Result |
|---|---|
| While the reads of writers are throttled, queries, warming and merges keep a floor of one request | Built and removed. In the virtual test it refused 0, 0 and 0 commits instead of 18, 120 and 0 with one memory limit, but 0, 120 and 0 instead of none with another. It refused more queries, because warming is what ends the shortage. It also made `restart_on_empty_disks_meets_the_bound_at_the_read_limit` take 10.3 s. Those classes still pause entirely once a checkpoint lags |
| An omitted small merge waits for the next checkpoint, as before | 108 refusals instead of 18, and up to 9 runs instead of 5, in one seed each |
| Large pieces whenever reads are throttled | When the store is slow too, the window admits about one read, and larger ones lengthen its queue. So the rule now checks for congestion |
| A fixed fifth of the ledger for checkpoints | Not built. The largest request would no longer fit on an idle node |
| Waiting builds poll the ledger every 10 ms | That was the old code, and hundreds may wait. Now only the first one polls |
| The share of 503 responses needs no decay by time | A quiet node kept it for over a minute, and each routine 503 then renewed the shortage |
| Merges keep a fifth of the cores while commits are at risk | Not built. It would fail commits that the node has the CPU time for, and a checkpoint that needs a merge already lends it its class |
