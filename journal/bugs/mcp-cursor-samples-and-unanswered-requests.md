# The MCP server rejected its own cursor, failed on large objects, and left a request unanswered

**Found by** model testers who had not written the code. Each test below failed before the fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An agent that followed the schema could not read the second page of `search` | The schema lacked `cursor` | It has it | `test_search_takes_the_cursor_that_it_returns` |
| `describe` failed if a row had an object with 4,000 keys | Samples shortened strings and arrays, but no objects | The fields of a sample have at most 8,000 bytes. The largest objects lose members first | `test_describe_shortens_large_objects` |
| A call with half an emoji got no response | `rmcp` ignores a line that `serde_json` rejects, which also covers `1e999` and deep nesting | `input.rs` reads the id without decoding the arguments, and the server answers with a parse error | `test_request_that_cannot_be_parsed_gets_an_error` |
