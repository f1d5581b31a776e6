# A restore downloaded whole runs while commits waited

**Found by** a model developer. `restore_of_a_long_replay_fails_no_commit` failed after an unrelated change of timing, and without that change on three of six seeds.

**Cause.** After admission has closed, the restore reads blocks of the present runs. The cache widened those reads to whole small runs, as for a query, which took 10 s in the test. Commits got 503.

**Fix.** They count as [a commit's reads](takeover-downloads-whole-indexes.md), which are not widened. The test is unchanged, and now passes on five of those seeds.

**Limit.** On seed 2 the restore itself still fails, before admission closes: four archives share the test's 4 Mbit/s, and one GET exceeds its 30 s.
