# Pages of a hybrid search with a prefix phrase repeated rows

**Found by** a model tester of queries: on two runs with tied text scores, the pages of 47 of 200 searches repeated a row.

**Cause.** The selection of vectors to rerank takes the first text rows by score and location. A phrase with `prefix` or `fuzzy` returns
the first `limit` rows by score and id, without the remaining ties. So a deeper page selected other rows, and got another fused ranking.

**Fix.** The ranking of such a phrase is marked as ordered, so the fusion and the selection both use its order by id.
Returning every run's ties would also work, but each costs the read of a row.

**Test.** `pages_of_a_hybrid_search_with_a_prefix_phrase_continue_one_ranking`.

**Cost.** The ids of tied rows are looked up once more. The time was not measured.
