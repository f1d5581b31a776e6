# A LangChain filter on `id` deleted the documents that it excluded

**Found** by a model tester who had not written the code. `delete(filter={"id": {"$nin": ["a"]}})` also deleted `a`.

**Cause.** No row has the field `id`, so `$nin` matched all. The check of paths knew only metadata keys.

**Fix.** `id` and `page_content` are errors that name the right path, unless a document has such a field.

**Test.** `test_filter_on_an_attribute_of_a_document_is_an_error` failed before the fix.
