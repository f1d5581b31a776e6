# Commits starved their own checkpoints

**Found by** model testers who had not written the code, and listed as three known issues.

**Symptom.** After commits had saturated a link, a takeover took 25 s or more. A restore of a tenant that wrote at a third of its link's rate failed commits for 8 to 15 s. Commits that nearly filled a link got 503 or 504.

**Cause.** The tail bound only requested checkpoints, whose uploads rank below segments. The preparation of a release delayed each commit by 2 s, which slows no client that does not wait for replies.
The third issue came from resent segments and test transfers on a full link.

**Fix.** On a slow link, commits wait for space in the tail. Each round of a release's preparation lets the tail grow only by half. See [tail-pacing.md](../tail-pacing.md).
The third issue ended with [transfer progress](../transfer-progress.md) and the new failure detection. A few seeds in 330 then still had a blind write of 10.7 s: the successor's reads of the tail doubled with each round trip, and the responses to its writes queued behind them.
Their number now stops growing once they queue.

**Tests.** `takeover_meets_the_bound_after_commits_have_saturated_the_link`, `restore_under_steady_writes_fails_no_commit` and `congested_link_fails_no_commit_with_any_seed` were expected failures. `takeover_grid.rs` is new. The blind write after a congested link also passed 200 new seeds.

**Cost.** A burst above a third to a half of a slow link's rate waits, and is then refused. It used to be accepted until the memtables were full.
