# A late `add_texts` commit undid another process's deletion by filter

**Found** by a model tester of the client fixes. The delayed commit of a failed process stored its document after `delete(filter=…)` had returned.

**Cause.** A deletion without a match sent no commit, so it used no ticket. A commit with only generated ids had no ticket.

**Fix.** `add_texts` always uses a ticket. A `delete` without ids commits an empty transaction with its ticket before it scans, so a late commit either precedes the scan or is refused.

**Test.** `test_late_commit_of_another_process_does_not_undo_a_deletion_by_filter` failed before the fix.

**Cost.** One more commit, and so one more position, for each such `delete`. Concurrent `add_texts` calls without ids now refuse each other's tickets, and upload those commits again.

**Still open.** A commit that has been [refused four times](late-commit-of-overtaken-load.md) is checked only against the ids that later loads name, and a deletion by filter
cannot name a row that is absent. Refusing it again would starve a slow load beside a steady stream of such deletions, which is the more ordinary case.
`test_late_commit_of_a_repeatedly_overtaken_call_does_not_undo_a_deletion_by_filter` is an expected failure. Likewise, an overtaken load can then add an edge of a row that has since been deleted.
