# Versions of the messages between nodes

0.1's messages had no version, so any change of a probe ruled out a rolling upgrade.

| Option | Verdict |
|---|---|
| Negotiate on each connection | Not built. It says nothing about what may be stored, which every node must be able to read |
| An operator raises a cluster-wide version | Not built. It is one more step that can be forgotten |
| It rises as soon as all members support it | Not built. If the last old node crashes in mid-upgrade, it cannot restart |
| It rises 10 minutes later | Chosen |

The first version sampled the list once a second, and a test showed that it missed an old node that ran briefly.

## A forgotten node of 0.1

Fencing keeps it from losing data, and it takes a manifest of version 2 as damaged, which covers nothing, so it
deletes nothing. The harm that remains is to its clients: when it cannot read the member list it keeps its last view,
passes `/readyz`, and answers `corruption`, which no SDK retries.

| Option | Verdict |
|---|---|
| Only raise the list's format | It stops a restart, but leaves a running node ready |
| Answer its probes with a list that evicts it | Not built. It needs 0.1's messages |
| Leave a list of version 1 with the highest counter at the old key | Not built. By reading, the node overwrites it, and a restarted one then joins |
| Store a list of version 1 that evicts it for 2 s, then version 2 | Chosen. Its last view then says that it has failed |

Doing that only at the first start left a paused node ready, with about 2,000 `corruption` replies in 140 s. So it is
repeated when a message of 0.1 arrives, or when a member that was silent at the upgrade answers. A node that was
paused and evicted before the upgrade, and whose peers' URLs are not reused, is still not noticed.

## The check against the 0.1 binary

Three 0.1 nodes held 12 tenants. Commits and reads went to one of them throughout, and to two new nodes once those
had started. Each read had to contain every row acknowledged before it. At the end all nodes were killed, a fresh one
read every tenant, and `lantern verify` ran. Each of five cases ran in both layouts: one or all old nodes left running,
one paused before or after the others stopped, and one restarted.

In those ten runs of about a minute, none of 5,520 acknowledged commits was lost, no read was wrong and `verify` found
nothing. The slowest commit through a new node took 2.5 s. Every surviving 0.1 node ended with `/readyz` failing, a resumed
one after 5 to 36 `corruption` replies. Ten runs of 2.5 minutes on the build before, which outlast the delay of
0.1's sweeps, lost nothing either.
