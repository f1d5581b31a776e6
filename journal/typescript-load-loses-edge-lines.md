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

**A regression.** A model tester of that fix passed a stream that reads ahead, and the load succeeded with 89 of 300 edges. The error went to a record that had already been returned, and closing
the source looked like its end. The failure now belongs to the source, and rejects the pending read and every later one: "discarded lines fail a load whose stream of edges reads ahead".

**Still open.** The same tester showed that this attempt fails behind `pipeThrough`, whose pipe reads the generator outside the load's context. Failing for a late listener in any context would fail correct
loads beside unrelated interfaces. "known issue: a load misses the discarded lines behind a piped web stream" is an expected failure.

**Cost.** Such a program fails after its rows are saved. A prototype of Node.js is wrapped during the load, and once any interface has discarded a line, promise hooks are on until such loads have ended.
Lines that the program discards before it calls `load` are not seen.
