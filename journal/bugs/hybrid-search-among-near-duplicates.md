# A hybrid search changed or omitted its best row among near-duplicates

**Found by** a model tester who had not written the code. In groups of 45 near-duplicates, up to 137 of 200 searches had another first row than the exact search, and up to 101 omitted it. Under `$elemMatch`, results shared 0.31 of the exact ten.

**Cause.** Up to 48 uncertain candidates counted as precise codes, of which 12 were reranked. Under `$elemMatch`, the candidates were reranked before the test that removed most of them.

**Fix.** The errors of the estimates [decide which rows are reranked](../exact-fused-ranks.md). Under `$elemMatch`, all tested rows are. The coordinator does this, so it holds for shards and for several tenants.

**Test.** `recall_sweep`, and `test_hybrid_search_orders_near_duplicates_of_several_tenants_exactly`.

**Cost.** More rows are read; the decision has the numbers.
