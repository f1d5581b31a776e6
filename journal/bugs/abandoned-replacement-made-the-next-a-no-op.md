# After an abandoned replacement, the next one exited with 0 and replaced nothing

**Found by** a model tester who had not written the code, on real processes. The command was killed after the swap, and the operator purged the staging tenant. A later replacement left 0 of the backup's 11 rows.

**Cause.** The entry of the first command never expired, and the second took itself for its rerun.

**Fix.** The entry says whether the command has begun to purge its staging tenant. If that is gone before then, or the entry is a day old, the command
[succeeds only if the tenant equals the selected copy](../stored-replacements.md), and otherwise names the flag that replaces it.

**Test.** `success_after_an_abandoned_or_old_replacement_means_that_the_tenant_is_replaced`.
