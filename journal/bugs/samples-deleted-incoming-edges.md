# The samples of re-ingestion deleted incoming edges

**Found by** a model tester who followed the first commit of `docs/api.md`. Ingesting a tenth of its pages again removed 1,213 of 13,550 citations.

**Cause.** `delete_where` removes all edges of an id by default, also if the same commit writes that id again. The example's `replace_paper` did the same to edges that end at a chunk.

**Fix.** Both pass `"edges": "out"`. The LangChain sample adds first and deletes only the surplus chunks. The default stays, because programs rely on it for erasure.

**Tests.** `test_commit_of_the_api_page_keeps_incoming_edges`, `test_langchain_sample_replaces_a_source_and_keeps_incoming_edges` and `test_replacement_keeps_the_incoming_edges_of_a_paper_and_its_chunks`.
