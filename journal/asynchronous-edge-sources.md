# TypeScript's `load` holds no unstarted source

**Problem.** A `readline` interface discards the lines that precede its iteration. `load` read `edges` after the last row, so it lost the leading edges of such a source, or never ended.

| Option | Verdict |
|---|---|
| Start `edges` at once | A generator of edges that depends on the rows would run too early, and `readline` would buffer lines during the whole load of rows |
| Detect a `readline` interface | It is usually inside a generator, which cannot be inspected |
| **Refuse an async iterable in `edges`, and add `loadEdges`** | Chosen. Each call has at most one asynchronous source, and starts it before its first request |

**Cost.** Programs with asynchronous `edges` get a `TypeError` before any row is read, and need a second call.

## Test changes

The expected failure "a load loses the leading lines of a readline interface in edges" became "loadEdges keeps the leading lines of a readline interface" and
"a load refuses an asynchronous source of edges before it saves a row". "An asynchronous source of edges starts after the last row" now has a synchronous generator.
