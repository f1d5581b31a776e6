# A page omitted tiny vectors in the memtable

**Found by** a model tester who had not written the code. Under `dot`, with values near 1e-25, all searches with `offset` differed from the exact ones.

**Cause.** The squared norm of such a row underflows, so its code has a scale of 0, and its bound allowed no error. Only the estimate from a fine code allowed for underflow.

**Fix.** The bounds from sign codes allow for it too.

**Test.** The case with a `scale` of 1e-25 in `recall_sweep::searches_match_exact_ones_at_extreme_norms`.
