# LangChain's `delete` with a bare metadata key deleted every document

**Found** by a model tester who had not written the code. It was a lead, which a test then reproduced: `delete(filter={"source": {"$ne": "a"}})` deleted all documents.

**Cause.** A filter tests the row, where that key is `metadata.source`. No row has `source`, and `$ne` matches a missing field. A search with that filter returned the excluded documents.

**Fix.** A deletion or a search raises `ValueError` if a document lacks a tested path but has it in its metadata. To refuse every path outside the metadata would have broken the filters on other fields, which the manual offers.
To add the prefix silently would have changed their meaning.

**Test.** `test_filter_on_a_metadata_key_without_its_prefix_is_an_error` failed before the fix.

**Cost.** One `count` for each tested path outside the metadata. A misspelled key, which no document has anywhere, still matches `$ne`.
