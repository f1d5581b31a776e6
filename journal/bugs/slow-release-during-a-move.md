# A planned move blocked commits for 13 s

**Found by** simulation seed 8101715, one of 3,000 new ones. It also fails on `1367287`.

**Symptom.** Between the move's checkpoint at 45.1 s and its release at 58.6 s, the owner read the tenant's runs 702 times, while requests got "still opening or moving it".

**Cause.** A backtrace at each cache miss showed a merge inside the release's own checkpoint, after admission had closed.
A release deferred merges only below 16 runs, to bound the runs of a tenant that is never open for long. This tenant had over 25, and the checkpoint that prepared the release was built as two runs, which excludes a merge.
Production sizes start that merge too, with at most 16 MiB of live data. Its duration there was not measured. With the seed's shrunk thresholds it read block by block: the request tables alone took 7 s.

**Fix.** Once an epoch has prepared a release, as moves, drains and restores do, its release defers merges at any run count. The first checkpoint of the preparation still merges from 16 runs on.

**Tests.** `prepared_release_of_a_tenant_with_25_runs_does_not_merge` failed before the fix, with default options. `run_count_is_bounded_if_only_prepared_releases_write_checkpoints` checks the bound.
With the fix on the seed's commit, the trace is the same until 45.2 s, the release ends at 45.5 s, and the seed passes.

**Cost.** The next owner does the merge.

**Unchanged.** The release of an idle tenant has no preparation, and still merges from 16 runs on. A release also still waits for a checkpoint that is already running, with its merge.

**Wrong guess.** That another task held the checkpoint's lock.
