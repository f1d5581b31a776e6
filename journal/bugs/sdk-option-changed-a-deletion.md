# An option of an SDK changed what was deleted

**Found** by a model tester who had not written the code. Python's `delete(purge="false")` purged the tenant. In TypeScript, `delete("a", {id: "b"})` deleted `b`, `edges: undefined` deleted the edges, `copy(target, {time: null})` copied the present, and `commit(a, b)` ignored `b`.

**Cause.** Python tested truthiness. TypeScript spread the options over the positional arguments, and `typeof null` is `"object"`.

**Fix.** Each of these is a `TypeError`. The check of types had also refused values that worked in 0.4.0, and again accepts a `bigint` position, `onProgress: null`, and `idField` for `loadEdges`.

**Tests.** `test_purge_that_is_not_a_bool_deletes_nothing`, "an argument that a call would ignore is an error, and changes nothing" and "a position can be a bigint, and one options object serves load and loadEdges" failed before the fix.
