# TypeScript's `load` lost the leading lines of a `readline` source in `edges`

**Found** by a model tester of the client fixes. In two of four runs, `load` succeeded with fewer edges than the file had.

**Cause.** `edges` is iterated after the rows, and `readline` discards earlier lines.

**Failed attempt.** `load` requested the first record of an asynchronous `edges` at once, and failed if that source had ended without a record and without I/O. The test passed.
But the released manual promises "rows, and then edges", and two kinds of correct program then lost edges without an error: a generator that filters an edge file by
the ids that the rows' generator has seen, and one that takes a snapshot of collected edges. No start time suits both, so the change was withdrawn.

**Fix.** While a load with asynchronous `edges` runs, a wrapper of `emit` on `readline`'s prototype marks each interface that emits a line without a listener. If the code that
produces the next edge then listens to such an interface, the load fails with the remedy. `AsyncLocalStorage` identifies that code, so other interfaces and other loads are unaffected.

Buffering the lines was rejected. `load` cannot know which interface is its source, and a buffer either grows without a bound or pauses an unrelated interface for good.

**Tests.** "a load fails if a readline interface in edges has discarded its leading lines" replaces the expected failure, with the same input. It requires the error instead of both edges.
"discarded lines fail only the load that reads their interface, even if that has closed" covers two loads, and "an asynchronous source of edges starts after the last row" the order.

**Cost.** Such a program fails after its rows are saved. A prototype of Node.js is wrapped during the load, and once any interface has discarded a line, promise hooks are on until such loads have ended.
Lines that the program discards before it calls `load` are not seen.
