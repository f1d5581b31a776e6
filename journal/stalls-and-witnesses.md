# Judging a partly failed node

## The problem

A node's stall was the age of its oldest transfer for which none of the same size had succeeded since. So one lucky write ended it, although commits
waited for another slot. Testers showed 39 s without a commit at 85% of 503s, and 31 s with writes of 2.2 s. [Earlier tuning](bugs/brownout-of-delayed-writes.md) had not converged:
more test attempts hid a failing node and congested slow links, and fewer failed a healthy node in a brown-out.

The cause was that one measurement answered two questions: whether commits wait, and whether another node would do better.

## Options

| Option | Verdict |
|---|---|
| The age of the oldest unconfirmed record, against the same age on the peers | Not built. Retries hide a random fault from a lucky peer. With 16 attempts in 4 s at a share of 70%, I estimated 0.3 false takeovers in 100 s on five nodes |
| The same trial on all nodes, and a test of significance | Not built. It needs about 60 attempts on each node, misses faults of large transfers, and adds load to the stalled link |
| The record's age for the first question, and single attempts on the successors for the second | Chosen |

The stalled node therefore makes no test while a record is late. A witness must pass 30 to 40 single attempts in each direction. By the binomial distribution,
a store that delays 30% passes 30 attempts once in 500 trials and 40 attempts once in 10,000, and a takeover needs several witnesses or a longer trial.
The `hostile` profile, with 1% of delays and 13% of errors, fails about one trial in 100. Only the eight successors test, because 60 nodes would use a third of the bucket's write limit.

`run_short_attempts`, `may_store_delay_writes`, `has_possible_witness`, `can_test_frequently` and the counts of overdue PUTs are gone. `PendingTransfers` stays, but only supplies the size of a test.
Without it, a node whose run uploads hang would keep its tenants until the tail is full, and a witness could vouch for a size limit that all nodes share.

The report keeps its fields and the view its thresholds, so nodes of 0.4.0 judge new nodes by the new stall, and new nodes serve as their witnesses.

## What failed first

| Version | Result | Change |
|---|---|---|
| Only the record's age | A successor with slow requests has no record, so nothing bounded its takeover | The age of a commit or takeover counts while small requests are slow |
| "Slow" was taken from the poll and from pending uploads | 13.4 s with 30% of a successor's writes hanging, and 14.3 s at 70% of 503s, because other successes hid the fault | A node whose commit waits makes the trials itself. Its own keys are no evidence, since one unreadable object would fail every successor in turn |
| Only the opening of a tenant counted | 10.1 s, of which 8 s were a lookup on a home whose reads hung | The whole acquisition counts |
| Downloads were tested with hedges at the size that had timed out | Nine tests of long commits failed, because the tests filled a link of 500 kB/s | No early hedge, and no large test while small requests are slow |
| The largest overdue transfer was chosen, and then filtered | A small upload was never tested, so the node stayed slow and never rejoined | Filter first |
| Trials read at any rate of 503s | A restart of all nodes at the read limit exceeded 10 s with 13 of 16 seeds | No trial of reads while they are throttled |
| The poll stalled from 1 s before the end of the lease | One 503 among reads of 2.3 s failed a working node | It stalls from the end of the lease |

A failed node drops its records, which would end its stall before its peers have seen it. So the stall goes on until the node passes the trials.

## Costs

- While a node stalls, up to eight others each make 20 PUTs and 20 GETs a second, and one transfer of up to 16 MiB. In a brown-out they pause for 1.5 s after each failed trial.
- A failed node makes about 6 PUTs and 20 GETs a second until it recovers, and rejoins about 2 s later than before.
- A host can leave 64 test objects behind instead of 8.
