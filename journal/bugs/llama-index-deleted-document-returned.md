# A deleted LlamaIndex document returned

**Found** by a model tester who had not written the code. An `add` failed behind a proxy, a `delete` of its document succeeded, and the delayed commit then stored the document.

**Cause.** The deletions of the LlamaIndex stores carried no load ticket, and did not resolve failed calls. LangChain's store had [the same bug](langchain-late-delete.md), and its fix was in its own code.

**Fix.** All three stores write through `StoreWriter`, which does both, and which commits a barrier before the reads that select what to delete.

**Tests.** `test_late_commit_of_another_process_does_not_undo_a_deletion` and `test_late_deletion_does_not_undo_an_addition` failed before the fix for both LlamaIndex stores.

**Cost.** A deletion takes one more commit: 116 ms instead of 58 on the simulator's standard profile.
