# After a restore, LlamaIndex's `!=` omitted a node whose value is a list

**Found by** a model tester who had not written the code.

**Symptom.** A store object ran a negated filter, and a restore then brought back a row of 0.4.0 with a list. The object omitted that node without an error from then on.

**Cause.** [The previous fix](llama-index-inequality-omitted-a-list.md) checked only the rows with a `$version` above its last check, but restored rows keep their versions.

**Fix.** The marker had missed patches, and the remembered position had missed restores. So a negated condition now uses neither, nor a sample. It tests every row that it excludes with `$elemMatch`.
To add the drop generation to the cache's key would have kept the speed, but also the wrong answer after a `patch`.

**Tests.** `test_inequality_detects_a_list_that_a_restore_has_brought_back` failed before the fix, and `test_inequality_detects_a_list_that_a_patch_has_written` is no longer an expected failure.
The test that required the cache is deleted.

**Cost.** A negated condition reads its excluded rows in every call, also in a tenant without rows of 0.4.0. These are medians of five vector searches of 110,000 nodes, on a release build and a busy machine.

| Excluded rows | Before | After |
|---|---|---|
| 1,000 | 33 ms | 14 ms |
| 99,000 | 23 ms | 476 ms |

By proportion, about two million excluded rows would reach a timeout of 10 s, which was not measured. An index that tells a list from a scalar would remove the cost, but changes the format of runs. That was wrong: [the index already does](llama-index-inequality-timed-out.md).
