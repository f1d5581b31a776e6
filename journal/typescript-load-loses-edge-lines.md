# Open: TypeScript's `load` loses the leading lines of a `readline` source in `edges`

**Found** by a model tester of the client fixes. In two of four runs, `load` succeeded with fewer edges than the file had.

**Cause.** `edges` is iterated after the rows, and `readline` discards earlier lines.

**Failed attempt.** `load` requested the first record of an asynchronous `edges` at once, and failed if that source had ended without a record and without I/O. The test passed.
But the released manual promises "rows, and then edges", and two kinds of correct program then lost edges without an error: a generator that filters an edge file by
the ids that the rows' generator has seen, and one that takes a snapshot of collected edges. The change was withdrawn.

**Why no start time works.** A generator over `readline` must start before the event loop's next turn, and those generators must start after the last row. Both are
opaque objects, and neither can be restarted. Only a patch of the prototype of `readline.Interface` could observe the discarded lines, and it would change Node.js for the whole process.
Creating the interface inside the generator avoids the loss.

**Test.** "known issue: a load loses the leading lines of a readline interface in edges" is an expected failure. "an asynchronous source of edges starts after the last row" guards the other order.
