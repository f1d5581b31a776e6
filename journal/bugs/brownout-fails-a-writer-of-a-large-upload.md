# A brown-out failed a node with one large upload

**Found by** a sweep of seeds, and listed as a known issue.

**Symptom.** While the store delayed 40% of all writes, a node with an upload of 100 kB could lose its tenants.

**Cause.** Idle witnesses tested that size only about three times, with hedges, and could pass by chance.

**Fix.** A witness also passes 30 or more small single attempts; see [stalls and witnesses](../stalls-and-witnesses.md).

**Test.** `idle_witnesses_do_not_fail_a_writer_with_one_large_upload` was an expected failure. `fault_of_all_nodes_starts_no_takeover` runs the whole grid.
