# An import reported rows that a restore had removed

**Found by** a model tester of the clients.

**Symptom.** An import of 60,000 rows was killed, the tenant was rolled back, and the same command ran again. It printed "imported 60000 rows"
and exited with 0, with 24,000 to 36,000 rows stored. A field drop lost that field in the same way. An import or a `load` whose tenant was
deleted and created again between two commits went on in the new tenant, and reported all rows.

**Cause.** A committed request id was taken for stored data, but a restore, an undeletion and a field drop keep the outcomes of request ids. The second
run looked up a new drop generation, so the node refused nothing. Each batch was also a call of its own, which the SDKs move on to a new incarnation.
The SDKs' `load` retried after `schema_conflict`, and sent no generation without vectors, so a restore in its middle went unnoticed too.

**Fix.** All commits of an import, a `load` or LangChain's `add_texts` name the incarnation and the drop generation of its start, and never move on.
`LoadError.progress` is 0 after such a refusal. The import's state file keeps both values. If the generation differs at a resumption, an empty commit
with the old one asks the node whether a restore or a drop was the cause; a change of settings also starts a generation, and must not prevent
resumption. Relying on the next batch for that check would miss an import whose batches have all committed. The example's `ingest` reads
its papers' versions at the end.

Starting anew without asking was rejected: after the drop of an unrelated field it would apply commits twice. So the command fails and names `--restart`.
It starts anew by itself only in a tenant that has none of its commits.

**Tests.** `test_import_is_not_resumed_after_a_removal_of_data`, `test_running_import_does_not_continue_in_a_recreated_tenant`,
`test_load_does_not_continue_in_a_recreated_tenant`, `test_load_fails_after_a_removal_of_its_data`, "a load fails after …" in TypeScript,
`test_add_texts_fails_if_a_restore_removes_an_earlier_batch` and `test_ingestion_fails_if_a_restore_undoes_a_paper`. All failed before.

**Cost.** The drop of any field now fails a running `load` or `add_texts`, as it already failed an import. `add_texts` makes one more request; in `load`
that lookup replaces `describe`. A resumption may add one empty commit.
