# An unrelated import blocks the resumption of an interrupted one

**Found** by a model tester of the clients' and the importer's fixes. A killed import was refused with `cannot be resumed` after an import of other ids, or one that stored no row. Release `4e462dd` resumed it. The regression is the cost of a fix for a silent overwrite.

**Cause**, from reading the code. `supersede_imports` runs before the first commit of a new import, whatever its ids.

**Not fixed.** Untried proposal: supersede an import only if the later one commits overlapping ids.

**Test.** `test_import_is_resumed_after_an_import_of_other_ids`, an expected failure.
