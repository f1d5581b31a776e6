# An abandoned restore removed acknowledged commits

**Found by** a model tester of the clients. A partition delayed the request of `lantern rollback`. The operator ended the command and ran it
again, and 10 rows were committed. The first request then arrived and removed them.

**Cause.** Each run has its own request id, and a restore ignored the generation at which it began.

**Fix.** A restore whose id is new is refused with `schema_conflict` if the tenant was restored after that generation. The TypeScript SDK sent
generation 0 when it repeated an id with an unknown outcome. It now sends none, like the other SDKs.

**Test.** `abandoned_restore_does_not_undo_the_commits_after_its_rerun` failed before the fix.

**Cost.** Of two concurrent restores with the conditional headers, the second fails.
