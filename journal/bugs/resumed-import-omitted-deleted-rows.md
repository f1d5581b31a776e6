# A resumed import reported rows that had been deleted since the interruption

**Found** by a model tester of the clients. An import was killed, its partial rows were removed with `delete_where`, and the same command then reported 200,000 rows and stored 172,000.

**Cause.** Committed records were checked only after another import, and a missing one counted as intact.

**Fix.** Every resumption looks up its committed records, and asks for `--restart` if one is missing. Sending those again was rejected: the deletion may be meant to last, and only the user knows.
A record that a plain commit has changed still does not block the resumption.

**Tests.** The case `delete` of `test_import_is_not_resumed_after_a_removal_of_data` and `test_import_is_resumed_only_with_all_its_edges` failed before the fix.
Five tests deleted a row to see that a resumed import does not apply its batch again, and so required this bug. They now require that the row keeps its version.
`test_resumed_import_keeps_a_later_patch` covers a later write.

**Cost.** A resumption parses its committed batches once more, with one query for each.
