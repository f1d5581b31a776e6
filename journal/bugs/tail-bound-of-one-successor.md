# The tail bound assumed that all nodes share the download

**Found by** two model testers, of takeovers and of clients' records. With 170 MB in the tail and idle links of 100 Mbit/s, commits that read
waited up to 22 s if the written tenants had the same successor, and up to 21 s after a restart of all nodes.

**Cause.** The bound multiplied one link's rate by the number of other nodes. A tenant has one successor, and a restarted node gets its whole tail back.

**Fix.** The bound is what one link downloads in 3 s. A bound for each expected successor would cost less, but would not cover a restart.

**Tests.** `tail_is_short_enough_for_a_single_successor` and `tail_is_short_enough_for_a_restart_of_all_nodes`. With the former bound, five times as large,
both took about 15 s of virtual time. Their first version wrote distinct rows, and still took 17 to 18 s after the fix, although the tenants opened within
seconds. The probable cause, from reading: simulated nodes have no disk cache and so download runs of up to 8 MiB whole, which the tests' link of 500 kB/s does not scale.
They now overwrite one row.

**Cost.** `node_share` with `nodes=15`, 60 + 40 s, one run each: 2.1 checkpoints a second instead of 1.6, 10.1 MB of runs a second instead of 6.4, and $0.188 a
million commits instead of $0.186. Commit latency was unchanged. A node that has never uploaded faster than 100 Mbit/s keeps 37.5 MB instead of up to 256 MiB.

**Measured** with the testers' scripts (one run, debug build, load average 115): at most 6.5 s with one successor. A blind write behind retained patches took 3.3 s instead of 14 s.
A restart of all nodes took at most 6.3 s. Two earlier runs of that script ended in its set-up, because too many tenants had left their node during the load; that was not traced.

On a link slower than the bound assumes, [blobs still blocked blind writes](blobs-block-blind-writes.md).
