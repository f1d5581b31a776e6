# A second run of the recipe for a bad deploy applied commits twice

**Found** by a model tester of the recovery procedures. After an interrupted run, or with a second bad request id, 200 increments gave 222 and 400, and a bad deletion came back.

**Cause.** The recipe repeated every change after its time: the originals that an earlier restore had undone, and their repetitions. It only returned the restore as a failure, afterwards.

**Fix.** It stops before its own restore if the range has a restore that the caller has not excluded. The manual says what to exclude, which also lets an interrupted run be repeated.
The recipe passes a cursor, so that it can read past a large restore.

Skipping the repetitions by their request ids was rejected: schema changes have none, and the feed does not say which changes a restore undid.
A restore that changes one declaration and no row looks like that schema change in the feed, and is repeated as one.

**Tests.** `test_recipe_for_a_bad_deploy_applies_no_commit_twice_in_a_second_run` failed before the fix.
`test_recipe_for_a_bad_deploy_keeps_preconditions_and_returns_every_failure` required the old behavior, a restore among the returned failures. It now requires the refusal, and then the same rows and other failures.

**Cost.** One more read of the schema for each schema change.
