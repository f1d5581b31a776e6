# After an export and import, the stores forgot that a vector field was dropped

**Found by** a model tester who had not written the code.

**Symptom.** In the imported tenant, LangChain's `delete` by id returned `True` and kept a document of the dropped field, and `add_texts` could not replace it.
A deletion by filter deleted a document that another store of 0.4.0 had written. A search of graph entities silently skipped one that had lost its vector.

**Cause.** Three checks took `vector_fields_generation == 0` to mean that no row has lost a vector. That is the tenant's history, which an export omits. The SDKs' other uses of that value only bind a commit to its lookup.

**Fix.**

| Call | What the rows decide |
|---|---|
| An addition or deletion by id | `_langchain_store` and the schema, without the history. An addition reads the schema only after its commit has met a foreign row, and then commits again under a new request id |
| A search of entities | A row with `_list_keys` was written after 0.4.0, so it has lost its vector if it has neither that nor `_omits_embedding` |
| A deletion by filter | A row with the store's text and metadata fields, but neither a vector nor `_langchain_store`, raises `ValueError`. One that arrives after that check is kept |

**What failed.**

- My first version refused a deletion by filter of every row without a vector and without `_langchain_store`. Such rows also come from a plain `load`, and the manual promises that a filter deletes them.
  `test_delete_with_a_filter_removes_documents_without_a_vector` and `test_deletion_completes_although_other_loads_overtake_it` both failed, so I narrowed the rule and left those tests unchanged.
- My first test of that deletion passed without the fix. Its store declared the text field over existing rows, which also raises the generation.
- I did not build a query for rows of dropped fields before each addition. It would have made a write depend on the tenant's query quota.

**Still open.** Two kinds of row of 0.4.0 equal, after a drop and an import, rows that never had a vector: an entity, and a document without the deleting store's metadata field.
To refuse them would break every search beside an entity that 0.4.0 wrote without a vector, and the deletion above. The history therefore still decides for those, and both are [known issues](../../docs/known-issues.md#wrong-answers) with an expected failure.
A complete fix needs the drops in the export format.

**Tests.** These failed before the fix: `test_langchain_store_takes_over_documents_by_id_after_an_import`, two cases of `test_langchain_deletion_keeps_a_document_of_release_0_4_0_after_an_import`,
`test_langchain_deletion_keeps_a_document_of_release_0_4_0_that_is_imported_during_the_call`, and the first case of `test_entity_search_reports_a_dropped_vector`.

**Cost.** A deletion by filter now needs `ids` for loaded rows that have the metadata field and no vector, and with `metadata_field=None` for all loaded rows without a vector.
A deletion by id reads the schema, and a search of entities takes one more query. These are the medians of 21 calls in three alternating runs, on one node with the simulator's standard profile and two cores of a busy machine:

| Call, in a tenant without a drop | Before | After |
|---|---|---|
| `add_texts`, one id | 50, 50, 48 ms | 48, 49, 47 ms |
| `delete`, one id | 52, 49, 55 ms | 107, 113, 109 ms |
| `vector_query`, 100,000 entities | 3.2, 7.5, 4.1 ms | 5.1, 6.3, 8.1 ms |

**What a later tester found.** A row cannot show how it lost its vector. So a graph search also raises its error after a `patch` or an `upsert` has removed one, and a deletion by filter refuses an ordinary loaded document without a vector, which 0.4.0 deleted.
Both errors name their remedy, and the alternative is a silent omission or deletion, so they stay. The upgrade notes have both.
