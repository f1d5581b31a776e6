# One dead connection used up a call's timeout

A model tester of the clients let a relay drop the packets of established connections, as a NAT does once it has forgotten them. A commit
failed after 30 s beside two healthy nodes, in all SDKs. A model tester of deployments saw the same behind nginx with one paused node.

The probe takes another connection, which works, and nothing else limited an attempt. Blocking Python also reused connections of any age.

Connections now expire after 10 idle seconds, which costs a handshake after such a pause. An attempt ends when the node's own timeout,
a margin and the time for a slow upload have passed without the head of a reply. The next attempt gets at least twice as long.
Test: `test_attempt_is_repeated_once_a_healthy_node_would_have_answered`, and its counterparts in TypeScript and Rust.

Such a commit still takes 23 s, and a maintenance call its whole timeout: `test_call_leaves_a_paused_node_behind_a_load_balancer_within_seconds`
is expected to fail. A limit of a few seconds was rejected without a trial, since it would cancel slow calls on healthy nodes, and resend every
commit of an overloaded cluster. A second attempt beside the first would avoid the former, but not the latter.

No timer can fix both this and [the cancelled upload](separate-clients-on-a-slow-uplink.md). In both, a client sees the same: its request has left, no reply comes, and probes are answered.
One needs a second attempt within seconds, and the other needs none for as long as the link takes. Telling them apart needs a sign of progress from the node that holds the request, which
the API does not have. That was not attempted.

## Two failed trials of a second attempt

In blocking Python, a second attempt started beside the first after 3 s. Both variants passed the expected failure, but made commits fail on a slow link
without any fault, so neither was kept. Each figure is from one run.

| Second attempt | Concurrent commits | Failed without it | Failed with it |
|---|---|---|---|
| Always | 40 of 100 kB from one process, at 2 Mbit/s | 0, 0, 0 | 40, 39, 40 |
| Only with at most 16 KiB in flight in the process | 20 of 15 kB from 20 processes, at 160 kbit/s | 0, 0, 0 | 20, 20, 20 |
