# A patch that outlasted each attempt never succeeded

**Found by** a model tester of storage. A `patch_where` whose rows exceeded the cache, and took over 20 s to read, got 504 on every retry.

**Cause.** The timeout cancelled the evaluation. The retry began at the first row, which the cache had evicted. [Larger batches](commits-read-rows-serially.md) had only moved that limit.

**Fix.** If an attempt ends at least 5 s into the first evaluation of a commit with a filter, that evaluation goes on, and a retry with the same content takes it over. It holds no append gate.
The check for conflicts, the check of the request id and the append are unchanged and wait for an attempt, so a commit that nobody retries takes no effect. Nothing is stored, and no message changes.

**Rejected.** Detaching the whole commit, like a compaction, would let it take effect minutes after its client has left. A longer timeout would exceed those of clients and load balancers.

**Tests.** `retries_finish_a_patch_that_outlasts_the_commit_timeout` got nine 504s before the fix. The others of `long_commits.rs` put a write, a `resolve` or other content between the attempts.

On real processes, with 300 MB of rows at 48 Mbit/s, six attempts failed before the fix. Now the third succeeded, after 49 s (one run each).

**A regression.** A model tester of the fix called `resolve` between the attempts. The retries joined the evaluation, and got 504 for 45 s before `request_aborted`.
A retry now ends an evaluation whose request id has an outcome. `resumed_patch_stays_aborted_after_a_resolve` had allowed three retries, and now requires that answer from the first.

**A second one.** That tester abandoned several long patches, and a patch of one cold row then waited 12 s or got 504. A tenant's reads are ordered by deadline, and the evaluations had the oldest.
After its first second, an evaluation's deadline now moves back. `commit_that_reads_one_row_passes_abandoned_evaluations` got 504, and now takes 1.6 s.
In the tester's script, that patch now took 0.9 s at 100 Mbit/s and 6.8 s at 12 Mbit/s (one run each, debug build). Before evaluations were continued, the latter took under 2 s.

**Cost.** Up to four abandoned evaluations of a tenant read on, and keep their memory, for 20 s. An evaluation also keeps the tenant's later records in memory, and is not continued once they exceed the memtable's limit.

**Still open.** If one of its rows is written meanwhile, the result is discarded, and the attempt gets `overloaded`. Under steady writes to those rows it never finishes:
`patch_that_outlasts_the_commit_timeout_finishes_while_its_rows_are_written` is expected to fail. Evaluating it again behind the closed gate would stop all commits of the tenant for over 20 s.
A fix would have to evaluate only the changed rows again.

Another model tester measured, in single runs, that a cold patch of 4 s beside small cold commits takes 9 to 25 s since the change of its deadline, instead of 4 to 12 s.
