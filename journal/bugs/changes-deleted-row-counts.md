# The list of changes counted operations as deleted rows

**Found by** a model tester of histories. A commit that deleted 200 absent ids was listed as "rows deleted: 200", and `lantern changes` offered its rollback
instead of that of a real deletion. The command and the console also showed edge deletions for a tenant without edges.

**Cause.** A `delete` by id is a blind write, so the feed has it, and its two `delete_edges`, whether or not anything existed.

**Fix.** Both count distinct ids. Those that a `delete_where` matched are known to have existed; the others are counted at the position before the change.
Nothing records how many edges were deleted, so both say "may have deleted edges" without a number. Recording the count at commit time would make every deletion read.

**Tests.** `test_only_rows_that_existed_count_as_deleted` and, in Chromium, `test_changes_count_only_rows_that_existed`.

**Cost.** One past read for each 1,000 such ids of a change that can still be listed. In `--json`, `may_delete_edges` replaces `edge_deletion_count`.
