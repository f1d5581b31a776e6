# A write has one deadline, on every node

The wait in the kernel has since been [measured at the socket](arrival-times.md), which replaces the rule for pauses below.

## Problem

An independent check of the promises paused an owner for 30 s with 60 commits in flight, and wrote newer values through its successor.
The old owner resumed, found itself deposed, and forwarded the commits. The successor logged them 10 s after their timeout, over up to
57 of the 60 newer rows, and the senders got 504. The timeout only ended the wait for a reply: a future that had expired was still polled once,
and one poll sequences a small commit.

## Decision

A commit gets its position within `commit_timeout` (20 s) of its arrival on the first node, or never. The router checks the deadline before each attempt,
each relay before it forwards, the executor before it starts, and the sequencer under the lock that assigns positions.

| Hidden delay | Options | Choice |
|---|---|---|
| Between nodes | The request's age, which was already sent, omits the transit, and a partition or a paused sender makes that unbounded. A wall-clock deadline would let a wrong clock refuse all forwarded commits | The deadline on the receiver's monotonic clock. Probes carry that clock, and a late probe only makes the deadline earlier. It needs write version 5; until then the age is used |
| In the sockets of a paused process | Refusing every commit after a pause of 1 s would refuse them on a node that is short of CPU. The kernel's receive times would be exact, but would have to pass through TLS and HTTP/2 for each request; that was not built | A request that is read within 3 s of running time after a pause counts from the start of the pause. After a pause of 17 s or more the node therefore refuses new commits for up to 3 s, and fails `/readyz` meanwhile |
| A stopped monotonic clock | The first version counted a jump of the wall clock for all requests. Five tests of clock corrections then had commits refused | The jump counts only for the requests that were read before it |

A commit with a filter may outlive its attempt, and its deadline is postponed to order its reads. It now takes the deadline of its latest attempt before it appends.

Changes of the schema, the settings and pins are checked only at their start. They run in tasks that outlive their requests, since on a slow link they
would otherwise never finish, and a generation or the order of a lock keeps them from undoing later changes. Restores, copies, purges and the creation of pins have no timeout,
so each attempt has 20 s to start, and any pause of 1 s still refuses them.

The first version added up all pauses within 3 s of running time. A model tester alternated pauses of 1.2 s with 0.15 s of running, and the owner kept its tenants but refused
their commits for 28.9 s. Only pauses of 3 s or more now add up, and a forwarded write that has its sender's deadline needs no estimate.

## Limits

A node that keeps pausing for 3 s or more, and runs for less than 3 s in 20, refuses the commits that clients send to it.

A node cannot see the time that a request spent before its host, such as in a proxy. Nor can it see the time in its sockets if its monotonic clock stopped.

## Test changes

`paused_node_is_replaced_and_takes_nothing_back` sends new commits to a node at the instant at which it resumes after 30 s, and required that none is refused.
The node's handlers cannot tell those from commits that have waited for 30 s, so that assertion contradicts the deadline. With the same workload and limits, it now allows exactly one error:
a definite refusal as expired, by a node that is not ready. `resumed_node_refuses_no_commit_once_it_is_ready` has the original assertions, with a load balancer that follows readiness.
