# A drain closed admission before its uploads

**Found by** a model tester who recorded clients' requests. On idle links of 100 Mbit/s, SIGTERM refused all commits for 15 to 21 s with 150 MB of memtables,
and for 22 s with 10,000 rewritten edges on a cold node. SIGKILL cost 1.5 s. A restore refused them for 20 s.

**Cause.** A move waited 2 s for a checkpoint, and only for a memtable above 4 MiB. The release then closed admission for whatever remained, including the
downloads that resolve edge deletions.

**Fix.** Before a drain or a planned move releases a tenant, it checkpoints without merges until one checkpoint takes at most 3 s. A duration covers uploads,
downloads and a shared link, which no size does. A drain that runs out of time leaves the tenant to a takeover. A planned move is abandoned after 8 s, unless the node is
short of CPU time and could otherwise never shed a tenant.

**Tests.** `drain_with_many_memtables_fails_no_commit` and `drain_with_uncached_edge_tables_fails_no_commit`. Both got `unavailable` before the fix.

**Cost.** At least one more manifest write for each moved tenant with a memtable, and one more run if it is being written. It was not measured under load.

**Restores.** A restore now stores its replayed source and checkpoints in the same way before it closes admission, for at most 60 s of checkpoints.
`restore_of_a_long_replay_fails_no_commit` got `unavailable` before.

**Measured** with the tester's scripts (one run each, debug build, load average above 100): 0.7 s with the memtables. With the edges, the drain ran out of time and
the takeover took 1.8 s. Another model tester's script, in which the move back to a restarted owner had blocked commits for up to 13 s, passed too.

**Still open.** A deletion and the release of an idle tenant also close admission first.
