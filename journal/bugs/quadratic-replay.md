# Replays that were quadratic or serial

**Found by** a model tester of storage, on real processes. After one SIGKILL, a commit that reads waited 35 s behind 7,000 bulk patches
(with 1.3 GiB for a tenant of 180 kB), 20 s behind 300 bulk patches on a cold cache, and 48 s behind 300 field drops. A drain blocked
commits for 22 s after 10,000 edge deletions without a label.

**Causes.**

- `Snapshot::apply` ended a batch at every bulk patch and schema record. Each batch had its own round trips, and added a memory part that
  all later batches searched and linked their edge deletions to. Each drop parsed and encoded every row in memory.
- A deletion with a source and a target but no label was one probe of all edges of its source.

**Fix.** Patches and drops are now part of the net effect of a batch. All written and patched ids are looked up together, and a row is
rewritten once for all later drops and once for all later patches. Only the activation of a vector field still ends a batch. Edge deletions
are grouped by prefix, and each entry is tested against its group by binary search. Takeovers, readers, past reads, restores and backups all
replay through this code. No format changed, so the tails of released builds profit too.

Merging small parts inside the old loop was considered and not built: it would have left the serial round trips and the rewrites.

**Tests.** `lantern-snapshot/tests/snapshot/replay.rs` counts allocated bytes for a tail and for one of four times its length, and allows a factor
of 6. Before the fix the factors were 14.4 for patches, 15.1 for drops and 11.4 for edge deletions. 128 patches on a cold cache took 7.0 s of virtual
time, against a limit of 1 s. The snapshot model now generates bulk patches too; it passed before and after.

**Cost.** None in requests or formats. A replay holds 8 bytes for each id of each patch until it ends.

**Measured** with the tester's scripts, once each, on a debug build and four cores of a machine with a load average of 28 to 96: 3.5 s and 160 MiB,
4.6 s, 0.9 s, and a drain of 0.3 s. The figures at the top are the tester's, from a release build.
