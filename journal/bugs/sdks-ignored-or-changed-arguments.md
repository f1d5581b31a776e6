# The SDKs ignored or changed arguments of destructive calls

**Found by** a model tester who had not written the code.

| SDK | Call | Effect | Cause | Fix |
|---|---|---|---|---|
| TypeScript, from JavaScript | `tenant.delete({ ids })` or `tenant.delete("a")` | The whole tenant was deleted | The options were destructured without a check | Every option that the SDK itself reads is checked for its key and its type. That also covers `copy("t", 41)`, `restore(41)` and `load(rows, { id_field })` |
| Python and TypeScript | `upsert(id, None)`, and in Python `delete(id, edges=None)` | The row was emptied, or lost all its edges | The encoding omits a missing value, and the node's default deletes | `TypeError` |
| Rust | `drop_field("notes\r")` | The field `notes` was erased. `get_request_status` likewise looked up another id | `Url::path_segments_mut` removes tabs and line breaks | The SDK percent-encodes each segment itself |

The node rejects unknown keys and nulls, but it never saw these arguments.

**Tests.** "an argument that a call would ignore is an error, and changes nothing" in `api.test.js`, `test_none_is_rejected_where_the_default_deletes_data`,
and `every_character_of_a_path_parameter_reaches_the_node`.
