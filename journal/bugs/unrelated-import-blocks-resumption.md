# An unrelated import blocked the resumption of an interrupted one

**Found** by a model tester of the clients' and the importer's fixes. A killed import was refused with `cannot be resumed` after an import of other ids, or one that stored no row. Release `4e462dd` resumed it. The regression was the cost of [a fix for a silent overwrite](import-resumed-after-later-import.md).

**Cause.** A new import marked the interrupted ones as superseded, whatever its ids, and that mark alone refused them.

**Fix.** A superseded import compares its committed batches with the tenant, and is refused only if a row has another version than its commit's position, or an edge other fields. If it resumes, it marks the other interrupted imports in turn, since it may now overwrite theirs.

Recording the keys of each import in the state directory was rejected: every import would pay a synchronous write for each batch.

**Tests.** `test_import_is_resumed_after_an_import_of_other_ids`, `test_only_an_edge_that_another_import_overwrote_blocks_the_resumption` and `test_import_is_not_resumed_after_a_resumed_one_has_overwritten_its_rows` failed before the fix.

**Cost.** Such a resumption parses the committed part of its input twice, and sends one more lookup and one query for each committed batch.
