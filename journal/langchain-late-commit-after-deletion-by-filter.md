# Open: a late `add_texts` commit undoes another process's deletion by filter

**Found** by a model tester of the client fixes. The delayed commit of a failed process stored its document after `delete(filter=…)` had returned.

**Cause.** A deletion without a match sends no commit, so it uses no ticket. A commit with only generated ids has no ticket.

**Not attempted**, for lack of time: always use a ticket, and send an empty commit before the scan.

**Test.** `test_late_commit_of_another_process_does_not_undo_a_deletion_by_filter` is an expected failure.
