# A prefix phrase lacked the scores of `all`

A model tester of queries found two scores for one row and `speed of light` with `prefix`, under `all` and `phrase`.

**Cause.** A phrase required its stop words before the bonus of exact matches was computed, so the bonus came from fewer rows.

**Fix.** A phrase is scored as `all`, and its stop words then only restrict the rows. The reference model had the same mistake, and got the same change.
If the prefix is itself a stop word, `all` does not require it, so it no longer decides which rows of a phrase get the bonus either.

**Test.** `prefix_phrase_with_a_stop_word_has_the_scores_of_all`.

**Cost.** The pattern of a stop word that is the prefix is searched twice.
