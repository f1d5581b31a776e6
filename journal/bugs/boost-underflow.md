# A boost put the rows of a side with weight 0 in id order

**Found by** a model tester of queries, as a lead; a model developer reproduced it. The rows lacked the boost's field, and `limit: 3` returned the three farthest.

**Cause.** A weight of 0 counts as 1e-200, and a missing value as the factor 2^−960. Their product underflowed, so all scores were 0.

**Fix.** A result below 2^−1000 is computed from its logarithm, which keeps the order. Such a score no longer narrows the range of values that the search reads.
Raising the minimum weight was rejected: it would have to exceed 1e-15, and would change the scores of searches without a boost.

**Test.** `boost_keeps_the_order_of_a_side_with_weight_zero` failed before the fix. The reference model had the same underflow, and is fixed too.

**Cost.** One logarithm for each boosted row.
