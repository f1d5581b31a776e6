# A low commit quota blocked the imports after an interrupted one

**Found** by a model tester of the clients' and the importer's fixes. With `commits_per_second` 1 and a killed import, four imports of one row each failed after 15 s with `overloaded`. Quotas of 2 and 3 failed too. Release `4e462dd` succeeded in 1.1 s, so this was a regression.

**Cause.** `resolve_batches` aborts `--concurrency` (64) request ids at once, and each abort counts as a commit. All had to pass the quota within one timeout. A rerun skipped the aborted ids and had to abort 64 new ones.

**Fix.** An abort that gets `overloaded` is repeated, for up to 30 times `--timeout`. Even a quota of 0 admits one abort a second.

**Test.** `test_import_follows_an_interrupted_one_under_a_low_commit_quota` failed before the fix.

**Cost.** The first import after an interrupted one waits for those aborts: about a minute under a quota of 1.
