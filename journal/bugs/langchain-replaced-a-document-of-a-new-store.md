# A LangChain store replaced the document of a store that was created during its call

**Found by** a model tester who had not written the code. The fix for [a model switch](langchain-kept-documents-after-a-model-switch.md) caused it, so no release had it.

**Symptom.** While `add_texts` of one store was embedding, another declared its vector field and added a document. The first then replaced that document, and both calls succeeded. A deletion by id had the same race.

**Cause.** The call listed the declared vector fields once, and took every row that named another field for that of a dropped one.

**Fix.** The filter also requires a `$version` of at most the position of that list. To name the dropped fields instead would have missed a field that is declared again during the call.
The list is no longer cached, because an old position would exclude rows that were patched before the call.

**Test.** The four cases of `test_langchain_store_keeps_a_document_whose_field_is_declared_during_the_call` failed before the fix.

**Cost.** In a tenant that has dropped a field or changed its settings, each addition and each deletion by id reads the schema, which waits for the bucket once. That was not timed again; it was [46 ms](../store-ownership.md#cost) before.
If the row of a dropped field is patched during the call, an addition raises `ValueError` and a deletion keeps it.
