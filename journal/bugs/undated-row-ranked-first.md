# An undated row ranked first under a decay

**Found by** a model tester who had not written the code. It happened at a distance of 0, and under `dot` with a positive product.

**Cause.** A decay only scaled the score, which changes neither 0 nor a sign.

**Fix.** Rows at 960 half-lives get a range of scores below all others, in their own order. A distance of 0 counts as 10⁻²⁰⁰, so that the factors order such rows.

**Test.** `test_undated_rows_come_last_at_any_distance` and `test_undated_row_follows_a_weak_text_match_near_the_last_half_life`.

**Cost.** The scores of undated rows have other values than before.
