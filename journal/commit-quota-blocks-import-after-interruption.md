# A low commit quota blocks the imports after an interrupted one

**Found** by a model tester of the clients' and the importer's fixes. With `commits_per_second` 1 and a killed import, four imports of one row each failed after 15 s with `overloaded`. Quotas of 2 and 3 failed too. Release `4e462dd` succeeded in 1.1 s, so this is a regression.

**Cause**, from reading the code. `resolve_batches` aborts `--concurrency` (64) request ids at once, each with its own timeout, and each abort now counts as a commit. A rerun skips the aborted ids and must abort 64 new ones.

**Not fixed.** Untried proposal: retry on `overloaded` in `resolve_batch`.

**Test.** `test_import_follows_an_interrupted_one_under_a_low_commit_quota` is expected to fail.
