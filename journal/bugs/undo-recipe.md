# The recipe for a bad deploy lost good commits

**Found by** a model tester of the history, who ran the manual's `undo_changes` as printed.

| How it showed | Cause | Fix |
|---|---|---|
| It raised `schema_conflict` after its restore, with 0 of 10 good commits repeated, or repeated a bad change of language | The feed's `put_schema` has all declarations, and the recipe sent them all | It sends those that differ from the position before |
| Any refusal, such as a quota's, ended it after the restore | It caught only aborts of commits | Every error is returned as a failure. So is a restore, whose operations are a difference between damaged states |
| A commit that created a row only if it was absent overwrote the restored row | Records did not keep preconditions | They do, and the feed shows them. A row version is translated if its commit was repeated; any other stays, and so fails |

A commit from before write version 4 has no recorded preconditions. The recipe then stops before its restore, since repeating the commit without them could overwrite a row.

**Cost.** A new record type and write version 4. With a retention, a commit's record grows by its preconditions as JSON, or by three bytes without any.

**Tests.** `test_recipe_for_a_bad_deploy_repeats_only_the_good_declarations` and `test_recipe_for_a_bad_deploy_keeps_preconditions_and_returns_every_failure` run the manual's
code, and failed before the fix. `changes_have_their_preconditions_from_write_version_4` covers both versions.
