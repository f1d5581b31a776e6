# A late commit undid LangChain's `delete` or `add_texts`

**Found** by a model tester of the clients. A `delete` with an unknown outcome arrived after a later `add_texts` and erased its document. A failed `add_texts` likewise undid a `delete`.

**Cause.** `delete` did not use the [protection against late commits](late-commit-of-failed-load.md).

**Fix.** It resolves earlier commits, records its own and sends a ticket, as `add_texts` does.

**Test.** `test_late_commit_does_not_undo_a_later_addition_or_deletion` failed before the fix.

**Cost.** One lookup for each `delete`.
