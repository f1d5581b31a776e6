# A filter on ids searched every run once for each group of parts

Simulation seed 2003039 exceeded its 120 s of real time, with half of its samples in `evaluate_filter`. It was found in a sweep of new seeds.

**Cause.** A filter is evaluated on groups of parts with at most 16 million rows, one group after another. For `$id` with `$in`, each group looked all ids up in all parts of the snapshot, and dropped
the results outside the group. The seed shrinks groups to a few rows and leaves memory parts unmerged, so the cost was quadratic in the number of parts. In production, a tenant of 50 million rows made each lookup four times.

**Fix.** A group searches only its own parts. The other filters already did.

**Test.** `filter_on_ids_searches_each_run_once_if_the_parts_form_several_groups` read four blocks instead of two.

With only this fix, the seed passes in 24 s and has the same checkpoints. It is still slow because its tenant takes 1,600 commits without a checkpoint, and the shrunk size of a memory part keeps them from being merged.
