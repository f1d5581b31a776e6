# LlamaIndex's `is_empty` on a document id deleted the nodes without a source

**Found by** a model tester who had not written the code, by reading. A comparison with `SimpleVectorStore` confirmed it, and showed that the order operators, `all` and an empty document id differed too.

**Cause.** LlamaIndex gives a node without a source the document id `"None"`. A row has null there, or an empty string, and the store translated only null, and only for the equality operators.

**Fix.** The store evaluates each operator on `"None"` itself, and includes or excludes those rows accordingly.

**Test.** `test_missing_document_id_is_filtered_as_in_the_simple_store` failed before the fix.
