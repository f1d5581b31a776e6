# Deletions of other documents made `add_texts` fail

**Found** by a model tester of the client fixes. Workers deleted other sources' documents with an `$or` filter, 15 times a second. An `add_texts` at 30 Mbit/s failed at its 32nd refusal, with none of its 2,000 documents.

**Cause.** A regression of [barriers with a filter](langchain-late-commit-after-deletion-by-filter.md). The owner took `$or`, negations, `$elemMatch` and `$id` as true.

**Fix.** It evaluates the filter in three-valued logic. `$match`, `$reachable`, `$version` and a match in what may be a vector field are unknown.

**Test.** New cases of `barrier_refuses_a_starved_commit_unless_it_is_known_not_to_match`.

**A second fix** [gave the check the schema](barrier-misjudged-base64-vectors.md). `$match` now uses the field's analyzer, once for each row and field, and the words that the query uses.
`$version` is decided for a bound below the barrier's position, since the commit can count as just before the barrier. `test_call_completes_although_deletions_by_other_words_overtake_it` passes.

**Still open.** A load fails if deletions by `$reachable`, or by a version that is not yet reached, overtake one commit 32 times. `$reachable` needs the graph at the barrier with the commit applied, and the deletion
has since removed those edges. That would keep a snapshot for each barrier, and was not built. `test_call_completes_although_deletions_by_reachability_overtake_it` is an expected failure.
