# Open bugs of `lantern changes`

A model tester of the fix that counts only rows that existed found both. No fix was attempted. That fix stays, because it ended wrong rollback advice.

- **It is slow after many deletions by id.** Over 1,000 such commits it took 53 s instead of 0.07 s, since each reads its own past position. The console has the same design.
  One past read for each window, with the feed applied in the client, should do. Expected failure: `test_past_reads_do_not_grow_with_the_commits_that_delete_by_id`.
- **A row that one commit upserts and then matches with `delete_where` counts as deleted,** because such matches are not verified.
  Expected failure: `test_row_that_one_commit_creates_and_deletes_does_not_count_as_deleted`.
