# A resumed import reported rows that a later import had overwritten

**Found by** a model tester of the fixes to the clients.

**Symptom.** Import A was killed, import B of the same ids completed, and A ran again. It reported 100,000 rows, but up to 20,000 had B's values.

**Cause.** Resumption checked only for restores, field drops and schema changes.

**Fix.** A new import marks the state files of the tenant's interrupted imports as superseded, and those require `--restart`.
At first a resumed import [marked none](imports-interrupted-together.md). Writes of other clients,
including imports with another state directory, count as concurrent with the import, and a resumption does not overwrite them.

**Tests.** `test_import_is_not_resumed_after_a_later_import` failed before. `test_import_is_resumed_after_other_imports_have_aborted_its_commits`
asserted the bug; its commits are now aborted by a run that writes no row.

**Cost.** Such an import starts from the first record. Since [a later fix](unrelated-import-blocks-resumption.md), that needs an overwritten record.
