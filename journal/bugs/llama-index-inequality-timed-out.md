# LlamaIndex's `!=` timed out in a large tenant

**Found by** a model tester who had not written the code. [An earlier fix](llama-index-inequality-omitted-a-restored-list.md) caused it, so no release had it.

**Symptom.** Among 1,000,000 nodes, half of them archived, each search with `status != "archived"` timed out with 512 MiB of disk cache, and took 9.5 s with 3 GiB. The SDK of 0.4.0 took 0.4 s.

**Cause.** The store looks for a list among the excluded rows with `$elemMatch`, and the node read every candidate of that operator, although only an array can match.

**Fix.** The node intersects the candidates with the attribute index's marker of repeated values. Every release has written that marker for an array of any length, so no format changes.
Three earlier fixes in the SDK had assumed that no index tells a list from a scalar.

| Option in the SDK, not built | Why not |
|---|---|
| Trust `_list_keys` | It misses patches and the rows of 0.4.0 |
| Remember the checked position and the drop generation | The first call of each process still reads every row |
| Look for a second value at the path | It misses `["archived"]` |

**Test.** Both cases of `test_inequality_reads_no_excluded_row_with_a_scalar` failed before the fix. `test_inequality_detects_a_patched_list_of_one_element` guards the marker after a patch.

With the fix and 512 MiB of disk cache, three searches of the tester's script took 0.54, 0.26 and 0.51 s, beside 0.33 s for `==` on the warm node.

**Cost.** Each `$elemMatch` takes one more lookup in the index, concurrently with the others. A path that the index cannot answer, such as one over 160 bytes, reads its rows once more.
Rows in which a `patch_where` has set the field are still read until a merge rewrites them, and a node of 0.4.0 reads all candidates as before.
