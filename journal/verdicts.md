# Verdicts that do not spread a failure

## The problem

At full size, short pauses of five hosts and five of the bucket's 20 shards caused seven verdicts on live nodes, and 99,823 commits failed. Two shards that paused for 8 s
failed two healthy nodes by themselves, and five nodes failed within 0.2 s during a plain bulk load. No verdict had a recorded reason. Each node computed its own, a node dropped its tenants on its own
opinion, and nothing limited how many did so at once.

All times below are virtual, from the tests in `crates/lantern-node/tests/simulated`. "Before" is this code with the new rules switched off, unless it names 0.4.1.

## Structure

The decisions moved into `lantern-control`, as functions from evidence and the time to a verdict with its reason. The rules for unreachable members and the thresholds of the witnesses did not change.
At write version 5, a partial failure still takes effect at once, because nodes of 0.4.1 decide that way and all members must agree. That is one `return` in the detector.

## Stalled shards

Two of 20 shards stall for 8 s under eight nodes. The table counts the seeds with a false verdict.

| Rules | 80 tenants, 12 seeds | 3 tenants, 40 seeds |
|---|---|---|
| Before | 7 | 24 |
| No eviction while the members that are stalled now outnumber the witnesses | 5 | 19 |
| And a stall counts for 5 s after its end | 3 | 19 |
| **And a witness repeats a slow write on its key, and counts as stalled if that is slow too** | **0** | **0** |

Three more sets of these seeds had none either. The budget would have cut each of the false runs to one eviction, but prevents none.

**My first guess was that every node stalls,** so that counting the stalled ones would do. It does not. Later segments repeat a section, so a log passes one stalled slot, and idle nodes never stall. A witness's trial
tolerates two slow attempts in 40, which a tenth of the keys passes in about a third of the trials. It cannot tolerate fewer, since a store may hold 1% of its writes at random. Repeating the write separates the two: a random hold does not recur, and a stalled key does.
The comparison is with the witnesses and not with all members, because only eight nodes make trials, however large the cluster is.

**The verdict at the moment of recovery.** One seed of the open-loop test still failed. A node began to stall 3 s before the shards resumed, so the trials had only about 16 conclusive attempts each. Three of five witnesses met no stalled key,
against three stalled members. So any other recent stall now requires a stall of 3 s instead of 2 s, which more than doubles those attempts. A false verdict remains possible by chance, mostly with two witnesses; the budget bounds its cost.

| Option | Why not |
|---|---|
| The witness reads the key that the stalled node waits for | Not built. It is decisive for a paused shard, but misses a stall of writes alone, and the key would have to pass through the log, the bucket and the report |
| No trials: a successor repeats the stalled transfer 30 times, within the budget | An earlier prototype made needless takeovers in 4 of 37 brown-outs, and its slowest replacement took 7.7 s instead of 4.7 s |
| The budget alone | The first wrong verdict still moves a node's tenants |

## The budget

A partial failure takes effect only by a write of the member list, which stores the recent evictions. So the compare-and-swap serializes the verdicts, and needs no coordinator. The oldest witness writes, because its writes are known to work; the others follow after 1 s.
The times are the bucket's, and an entry from the far future counts as expired, so no jump of a clock blocks evictions for long.

Two cases bypass the budget. A node without any successful request serves nobody. A node that has already dropped its tenants has none to keep; the prototype lacked this rule, and failed the existing test of that case.
The time without a success is now counted in the node's own samples, like the stall. Otherwise a node that had stalled and then paused for 3 s would report a complete loss of the bucket.

One of 1,000 seeds of the simulation met that exception: it checked a partial failure 16 s after an eviction. The simulation now waits for the budget before that check.
The same seed showed an eviction without its reason, because the stall had ended before the other members read the list. They now take the reason from the list in that case too.

A deferred node must not be a successor. If only its large uploads hang, it does not count as slow, and a test showed it taking a crashed node's tenants into its stalled log.

The price: a second partial failure within two minutes keeps its tenants waiting until the period ends, and so do partial failures of most nodes at once, for as long as they last.

## Starvation

The signal is a timer of 50 ms that is late by as much. Admission sampled that timer already. A timer that is overdue counts before it fires, because after a pause any task may run first.

| User | Rule | Alternative |
|---|---|---|
| Probes | A starved member gets 4.5 s of silence, and so does each member for 30 s after a failure and 2 minutes after a slow probe | Applying that to pending probes too, as a prototype did, would delay the loss of a zone by 3 s: the first verdict would lengthen the others' timeouts. So only later probes get it |
| Stalls | A starved member's writes may wait 4.5 s instead of 3 s | The prototype ignored its stall while its log advanced. One late timer in 20 s would then hide writes that take 6 s each |
| Link estimate | No upload counts as slow, and the estimate keeps its value from before as a floor | The prototype kept the maximum of all samples, which only rose, to 826 MB/s. Freezing the estimate would leave 0 on a host that is starved from its start |
| Upload window | The measured delay is subtracted from each attempt's latency | A floor under the window while starved would also keep it from shrinking on a slow link |

With two of six hosts losing 60% of their time and pausing for 2 to 4 s, 4 of 4 seeds had a false verdict before, and none has now. Under the whole fault `contended`, only the crashed node fails in 3 of 3 seeds,
and the slowest commit takes 5.3 to 8.2 s, against 15 to 25 s with 0.4.1's detector; [other seeds take longer](#what-remains). A host that is starved all the time never finds its link slow, so its tail is not paced.
A first pause that precedes any late timer is still a failure, since it cannot be told from a power loss. One of 16 seeds had such a verdict, and has none when 3 s of short bursts precede the same pauses.

Two existing tests corrected my first version. With 2 minutes after a failure, a second partition 42 s later took 6.0 s instead of under 5 s. And in a cluster of two, the eviction waited for the long timeout
as well as for its challenge, which made one takeover take 10.1 s. A challenge now suffices.

Two older special cases are gone. A suspected member that answered again within 4 s no longer marks the cluster as congested, since it now reports its starvation. And a stall no longer counts at half its length after congestion,
which ends the known issue of hanging downloads: all 20 seeds commit within 10 s. A minority of a partition now waits for one long timeout and 2 s, instead of two long timeouts, which would exceed the 10 s.

## Held writes on a throttling store

A trace showed why this known issue took up to 27 s. A held write completes after a random time, so every few seconds one succeeded, and restarted the count of 64 consecutive failures.

| Test for a write outage | Slowest commit in 20 seeds, under load | Single commits over 10 s, of 600 |
|---|---|---|
| Any success ends it | 6.5 to 26.8 s; 15 seeds over 10 s | About one in seventy (0.4.1) |
| **Late successes do not end it, and two timely ones are tolerated** | **6.4 to 8.9 s** | 8, up to 10.8 s |
| The same at twice the rate of attempts | 5.8 to 7.6 s | 1, of 11.7 s |

The faster test would end before a witness's evidence of timely writes has expired. At write version 5, the start of an outage of the whole store could then fail a node, so I kept the rate. It is worth doubling once that version is gone.
With either, four sets of the 37 faults of all nodes caused no takeover.

## On real processes

Six nodes with one core each took 5,000 commits and 500 queries a second. Two of them were stopped for 60% of 40 s, in pauses of up to 4 s. Each case ran once, with this release's checkpoints but before its changes of placement.
Builds shared the machine, and queries failed before the trigger in both runs: 1 to 2% in the first, and about 60% in the second. So only the verdicts are conclusive.

| Trigger | Verdicts on live nodes | Failed commits | Failed queries | Normal again after |
|---|---|---|---|---|
| The pauses, and a crash | 0. An earlier run of 0.4.1 had 2 | 0 | 5,830 | Commits at once, queries after 35 s |
| The pauses alone | 0 | 4 | 23,554 | Commits after 5 s, queries not within 50 s |

No bulk load was run. Its five verdicts at full size were never traced, so it is only likely that the rules for stalled shards cover them.

## What remains

In about a third of the seeds of `contended`, a commit still takes over 10 s, and up to 20 s. I traced six seeds. The crash is detected within 0.07 s in each, and the time goes to its takeovers: 9.4 to 16.4 s in the four slow ones.
A takeover has several consecutive steps that each need many keys of the old stream, so each step waits for whichever shard is stalled at that moment. In two of the seeds, some shard was stalled for 12 s without a gap after the crash.
The promise assumes a healthy bucket. To shorten this, the seal and the recovery would have to do without the keys that do not answer, which is a change of the log's protocol.
