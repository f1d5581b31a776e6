# Shared work runs in the classes that wait for it

## Problem

At full size, all nodes restarted on empty disks, and the largest tenant refused every commit for 33 s on a node that used 1.2 of its four cores. Its checkpoint sent almost no request, while
16,000 reads waited in the class of queries. A tester then showed [eight ways](bugs/commits-waited-for-queries.md) in which a commit or a checkpoint waits for work of a lower class.

They had one cause. A download, a lock, a cell or a replay kept the class of whoever began it. Three sites knew that, and each had its own remedy: a fixed higher priority, a section that bypassed
the CPU queue, or a rule on which downloads a read may join. Two of the remedies were themselves among the eight.

## Options

| Option | Verdict |
|---|---|
| Raise each site to a fixed class | Not built. It is what had failed: the resolution of edges had the priority of checkpoints, which was too low for commits. A replay in the class of commits delays the commits that need no replay |
| Never share work between classes | Not built. A replay or a lock cannot be duplicated |
| Move work to the highest waiting class | Not built, because there is no such order. Queries have four times the weight of checkpoints, and a takeover defers checkpoints first. Yet checkpoints must go on while queries are stalled |
| Let queued requests poll for their waiters | Not built. 16,000 requests would walk the graph many times a second |
| **A wait-for graph that pushes sets of classes. A request is queued in each class of its set** | Chosen |

## Design

Every task has a node in the graph (`lantern-runtime/src/inheritance.rs`), and awaiting a task adds an edge. `PriorityMutex`, `PriorityCell` and downloads add the other edges
(`lantern-scheduler/src/shared_work.rs`). The queues of the bucket, of the CPU, of merge permits and of build memory read the inherited set.

- **A task's own class goes only to shared work, not to the tasks that it awaits.** Otherwise the request for a compaction would run its merges in the class of commits. Five callers do want that, and use `run_in_class`.
- **A lock that queries take covers one future, not the task.** A traversal that holds the lock of one run may have thousands of other reads, which a waiting commit would then queue behind.
- **A download has no class of its own.** When its last waiter has gone, it leaves the queue. Before, it stayed for up to 2 s, and went first because its deadline was the earliest.
- **Uploads inherit at most the class of checkpoints,** so a run never delays a blob.
- **Clients that will be refused count as waiters.** A lagging checkpoint inherits the class of commits.
- **The end of an epoch inherits the class of the log,** since the tenant's commits wait as in a takeover. On the CPU, that puts a handover ahead of the checkpoints of hundreds of other tenants.

The append gate and the view lock keep their `CriticalSection`, which prevents convoys within one class. An apply still reads in the class of commits, which downloads the narrowest ranges.
Two locks do not inherit: a second `compact` must not promote the first, and neither must a second purge.

## What failed

- At first, only a waiting commit made the promoted work download narrow ranges. A replay that a checkpoint waited for then had two whole objects in flight instead of one, one in each class. On a slow link,
  `merges_of_a_successor_follow_the_download_of_the_tail` took 10.1 to 10.8 s with 5 of 12 seeds. With narrow ranges for a waiting checkpoint too, 30 of 30 seeds pass.
- I expected that the class of checkpoints would do for a deletion. The tester's script then took 12.5 s, because a takeover defers that class for 10 s. It now takes 4.0 s, and the check also stalls that class.
- An awaited merge first took the one permit with which a checkpoint may exceed the memory ledger. A model tester read that the checkpoints of other tenants would then wait for that whole merge. Such merges now have
  a permit of their own, so a full ledger can be exceeded by three builds instead of two.

## Result at full size

The same restart failed no commit, where it had failed 21,926. The slowest commit took 29.6 s, of which the nodes were down for 5 to 12 s. That is one run.

## Cost

Each task allocates one node, a task of the CPU scheduler two, and each wait one edge. I did not measure that. A lagging tenant's reads now compete with the commits of other tenants, with an equal share.
