# `lantern changes` was slow after many deletions by id

**Found by** a model tester of the fix that counts only rows that existed. Over 1,000 such commits it took 53 s instead of 0.07 s.

**Cause.** Each commit read its own past position, and each such read replays the log. The console had the same design.

**Fix.** Both track which ids the window's earlier changes have written, and look the others up at the window's start. After 100,000 tracked ids, or a restore that the feed
cannot describe, they continue from a new position.

**Cost.** The memory of those ids.

**Tests.** `test_past_reads_do_not_grow_with_the_commits_that_delete_by_id` failed before the fix; `test_deleted_row_counts_match_a_model_across_windows_and_restores`.
