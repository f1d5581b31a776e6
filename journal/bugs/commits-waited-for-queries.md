# Commits and checkpoints waited for queries

**Found by** a run at full size, in which a restart on empty disks failed 21,926 commits. A model tester who had not written the code reduced it to eight scripts, each on one node at 25 to 200 reads a second.

| What waited | For what | Before | After |
|---|---|---|---|
| A checkpoint | The replay, in the class of queries | All commits refused for 20 s | None refused |
| A checkpoint | The downloads of a graph query that had timed out | All commits refused for over 25 s | None refused |
| A `$reachable` commit in the append gate | The same | No commit for 10 s | Gaps under 1 s |
| A commit near the quota | The replay | 18 to 20 s | 4.4 s |
| A conditional commit | The cell of the dead marks | 11 to 16 s | 3.8 s |
| A `$reachable` commit | Deferred reads of the class of checkpoints | 12 to 14 s | 4.7 s |
| A commit near the quota | The lock of a background measurement | 16 to 20 s | Within the script's bound |
| A deletion, and a declaration | The replay | 504 after 20 s | 4.0 and 1.7 s |

The last column is one run each of a debug build on a loaded machine. The fifth script once took 10.2 s, beside a second script and a build. Its reads were then in the class of commits, of which the store throttled 84%.

**Cause.** Shared work kept the class of whoever began it. **Fix.** [Priority inheritance](../priority-inheritance.md). The reads that decide whether a name is unused also had the class of queries, and now have that of commits.

**Tests.** `simulated/overload/stalled_reads.rs` restarts a node that never sends a read of queries, warming or merges. Queries arrive first. Every kind of commit, a declaration, a deletion, a checkpoint and a drain must then finish within 10 s. All ten tests fail without the fix.

## The control that failed

The second script also refused commits without its graph query, in five of six runs of the old release build on a loaded machine. No lock or download was shared. Queries keep four requests in flight however much the store throttles,
which kept about two thirds of all reads throttled. The checkpoint needed 30 blocks, and the unluckiest of them went through backoffs of up to 1 s: `marks_ms` was 2 to 6.3 s, while the class of checkpoints had no queue.

A lagging checkpoint now retries with the shorter backoff of commits. While those reads are throttled, [the other classes send none](../overload-order.md). The control then passed five of five runs of a debug build.
