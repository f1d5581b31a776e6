# Deletions of other documents made `add_texts` fail

**Found** by a model tester of the client fixes. Workers deleted other sources' documents with an `$or` filter, 15 times a second. An `add_texts` at 30 Mbit/s failed at its 32nd refusal, with none of its 2,000 documents.

**Cause.** A regression of [barriers with a filter](langchain-late-commit-after-deletion-by-filter.md). The owner took `$or`, negations, `$elemMatch` and `$id` as true.

**Fix.** It evaluates the filter in three-valued logic. `$match`, `$reachable`, `$version` and a match in what may be a vector field are unknown.

**Test.** New cases of `barrier_refuses_a_starved_commit_unless_it_is_known_not_to_match`.

**Still open.** A load still fails if deletions whose filter evaluates to unknown overtake one commit 32 times. Those operators need the schema or a snapshot, which the check lacks; no fix was tried.
Reverting the barriers would bring back a lost deletion. `test_call_completes_although_deletions_by_other_words_overtake_it` is an expected failure.
