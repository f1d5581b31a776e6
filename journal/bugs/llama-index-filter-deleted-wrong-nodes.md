# LlamaIndex's filters deleted nodes that they did not name

**Found** by a model tester who had not written the code. `delete_nodes(ref_doc_id != "a")` deleted the document `a`. `is_empty` matched `["egg", ""]`. `delete("2024-03-04")` also deleted the document `2024-03-04T00:00:00`. Searches had the same errors.

**Cause.** Each condition became the Lantern operator of the same name under `metadata`. But LlamaIndex adds the document's id to the metadata under three keys, and compares as Python does, whereas Lantern tests the elements of a list and the instant of a timestamp.

**Fix.** `FilterConversion` falls back to the row's `ref_doc_id`, excludes lists with elements from `is_empty`, and fixes the spelling of a timestamp with `$prefix`.
A scalar operator that matches an element of a list is an error. [The design](../store-ownership.md#filters) has the options.

**Tests.** `test_deletion_keeps_the_document_that_its_filter_excludes`, `test_list_with_an_empty_element_is_not_empty`, `test_document_id_is_not_compared_as_an_instant` and `test_deletion_checks_each_match_for_a_list` failed before the fix.

**Cost.** A filter takes one more query for each key with a scalar operator. A search with 1,000 dates as `doc_ids` took 147 to 247 ms instead of 2.
