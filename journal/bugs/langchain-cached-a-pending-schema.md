# A LangChain store that declared the vector field of stored rows failed every search

**Found** by a model tester of the clients. Each search raised `KeyError`, also after the indexing had ended.

**Cause.** The constructor cached the reply of `put_schema`, which lacks a field while its stored values are being indexed.

**Fix.** It caches the schema only if that has the vector field. Until then a search reads it again, and says that the field is being indexed.

**Test.** `test_store_that_declares_the_field_of_stored_rows_searches_them_once_they_are_indexed` failed before the fix.

**Cost.** None.
