# A late `add_texts` commit undid another process's deletion by filter

**Found** by a model tester of the client fixes. The delayed commit of a failed process stored its document after `delete(filter=…)` had returned.

**Cause.** A deletion without a match sent no commit, so it used no ticket. A commit with only generated ids had no ticket.

**Fix.** `add_texts` always uses a ticket. A `delete` without ids commits an empty transaction with its ticket before it scans, so a late commit either precedes the scan or is refused.

**Test.** `test_late_commit_of_another_process_does_not_undo_a_deletion_by_filter` failed before the fix.

**Cost.** One more commit, and so one more position, for each such `delete`. Concurrent `add_texts` calls without ids now refuse each other's tickets, and upload those commits again.

## A commit that had been refused four times

[Such a commit](late-commit-of-overtaken-load.md) was checked only against the ids that later loads name, and a deletion by filter cannot name a row that is absent.
Refusing it always would starve a slow load beside a steady stream of deletions, which is the more ordinary case.

**Fix.** The first commit of a deletion is now a `delete_where` of no ids, which carries the filter. The owner refuses the starved commit if that filter may match one of its upserts.
It evaluates the filter outside its locks, at first [only in part](unrelated-deletions-starved-a-load.md). Omitting the matching upserts was rejected, since an older row that does not match would survive both calls.

**Tests.** `test_late_commit_of_a_repeatedly_overtaken_call_does_not_undo_a_deletion_by_filter` failed before the fix.
`test_call_completes_although_deletions_of_other_documents_overtake_it` and `barrier_refuses_a_starved_commit_unless_it_is_known_not_to_match` cover running loads.

**Cost.** Up to 256 KiB of filters, as JSON, for a tenant with a starved commit. A load fails if a deletion that may match its rows overtakes one commit 32 times.

A late load can still add an edge of a deleted row, which any commit may: an edge needs no rows.
