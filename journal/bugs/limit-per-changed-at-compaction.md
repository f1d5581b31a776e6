# An exact hybrid search with `limit_per` changed at `compact`

**Found by** a model tester who had not written the code. It took a `patch_where` of the capped field, and over 10,240 better rows.

**Cause.** Beyond that rank, excluded rows give up their ranks. The exclusion was only meant to save reads, and missed patched rows, arrays, and runs whose keys cannot answer for the field.

**Fix.** Once the exclusion changes ranks, it walks all values of the field, which finds every row of a capped group in any part. Patched rows that were read in vain also start that walk, which fixes the known issue that all of them were read.

**Test.** `test_hybrid_limit_per_does_not_change_when_a_bulk_patch_is_compacted` and `test_limit_per_reads_few_rows_after_a_bulk_patch_of_its_field`.

**Cost.** One pass over the values of the field for each step beyond rank 10,240.
