# The console stated three things that it did not know

**Found by** a model tester of the operator's tools, in Chromium.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A search of all text fields found nothing at the position of a matching row | It used the schema from when the page was opened | It fetches the description first | `test_search_covers_a_text_field_that_is_declared_while_the_page_is_open` |
| The graph called 7 of 40 existing neighbors "not a row" | Their text fields exceeded 32 MiB, and the result was truncated | A second query in the same request selects no fields | `test_graph_shows_the_neighbors_beyond_a_truncated_result_as_rows` |
| "An earlier tenant of this name was deleted", after a restore under an unused name | It inferred that from an incarnation above 1 | It names both causes | `test_history_of_a_later_incarnation_claims_no_deletion` |

**Cost.** One more request for each such search, and two more queries for each view of the graph.
