# Acknowledged rows that could not be read or changed

**Found by** a model tester of limits (the first) and in the project's own records (the second).

- A row with a string of 400,000 `{` got 413 from every read, which also stopped scans and exports. `estimate_parsed_bytes` charged a B-tree node for each brace, also in strings.
  It now skips strings. It also skips `{}`, which allocates nothing, since a row of 349,000 empty objects would have exceeded the 256 MiB of a query too.
- The activation of a vector field took a row from just below 1 MiB to 1,052,411 bytes, because a component takes 4 bytes instead of 2. Every patch then aborted, also a revocation.
  A patch that does not enlarge its row now always passes. Refusing the activation was not chosen: it would not have helped rows that are too large already.

**Tests.** Both in `lantern-tenant/tests/engine/large_rows.rs` failed before the fix.

**Cost.** The estimate searches for the end of each string instead of making three passes over the body; its speed was not measured. A row above 1 MiB still cannot be upserted unchanged.
