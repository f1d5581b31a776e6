# `--generate-ids` merged two records that spell a missing cell differently

**Found** by a model tester of the client fixes. It is a regression of [hashing the cells' text](generated-ids-changed-in-a-grown-file.md). `ann,` and `ann,NA`, on one line of two files with one name, became one row.

**Cause.** The legacy id of the second record equalled the new id of the first, so the lookup found that row.

**Fix.** The new id hashes the cells under a key that no column has, so the two kinds of id never meet.

**Test.** `test_records_that_spell_a_missing_cell_differently_are_separate_rows`; the tester's script failed before the fix.

**Cost.** Every batch of a CSV file needs the lookup, also one of only strings.
