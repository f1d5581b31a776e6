# Queries and merges read the damaged run that a restore had replaced

**Found** by a model tester of [the earlier fix](restore-needed-a-checkpoint.md), who flipped a bit at 40 offsets of a run and restored the state before it. The restore failed at 12, `compact` at 7, and filters at 3.

**Cause.** A restore keeps such a run for its request ids, with all rows and edges dead. Readers applied the dead marks after reading.

**Fix.** Queries and builds put an empty part in place of a run without a live row or edge, at the same index. Runs hold no tombstones, since a deletion is a mark on the older part, so nothing else needs their data.
Usage, indexing and the prefetch of headers skip such a run too. A merge does not read a request table whose ids have all expired: the summary has their newest time.
Storing the run with a row count of 0 was rejected: `compact` would not erase its rows, and a later restore may need them.

**Test.** `restored_tenant_reads_only_the_unexpired_request_ids_of_a_damaged_run`.

**A failed attempt.** The empty part first kept the run's id, so cached neighbor hints found its rows without dead marks. The reference models passed, but 3 of 400 simulation seeds got `corruption`.
`neighbor_hints_into_a_run_without_live_rows_are_ignored` covers that.

**A regression.** A model tester of the fix found that merging a fully overwritten run dropped the word section, so the next prefix search read every row. A merge now tries to read that
section's header: `merge_keeps_the_word_section_of_a_fully_overwritten_run`.

**Cost.** While such a run exists, each query copies the list of parts.

**Still open.** If the header or the request table is damaged, a merge of that run fails until its ids expire. Ids other than UUIDv7 never do, and a restore under such an id must look itself up there.
Skipping the table would let a retry apply a commit twice. Rebuilding it from the history works only if that reaches back to the run's oldest id, and a run does not record the positions of its ids; that was not built.
Expected failures: `restore_repairs_damage_at_any_offset_of_a_later_run`, whose compaction fails at 13 of 40 offsets, and `restore_without_a_uuid_repairs_damage_at_any_offset_of_a_later_run`, whose restore fails at 11. Nine seeds gave the same offsets.
A model tester of the fix also saw `copy` fail at 12 of the 40 offsets, and `backup` at 34. That was not traced, and has no test of its own.
