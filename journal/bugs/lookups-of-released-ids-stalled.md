# Lookups of released ids stalled an import under a query quota

**Found** by a model tester of the client fixes. At 2 queries a second, repeating an import of 40,000 records with 7 columns of `NA` took 137 s instead of 5 s. At 0, one of 2,000 records took 112 s.

**Cause.** The import read all [combinations of a record](legacy-id-in-a-grown-file.md), even if the preferred id was stored. Without queries, each change between a stored and a missing id took a commit.

**Fix.** Ids are read in order of preference across the records, one query at a time, and a record is dropped once one is found. The tester's script then took 8.3 s at 2 queries a second, and under 4 s at 0, in one run of a debug build.

**Test.** `test_no_further_id_is_looked_up_once_a_released_one_is_found` failed before the fix, with 7 queries instead of 2.

**Cost.** A record that no earlier release has stored still needs all its lookups, unless the tenant is empty.
