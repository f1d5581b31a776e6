# Open: TypeScript's `load` loses the leading lines of a `readline` source in `edges`

**Found** by a model tester of the client fixes. In two of four runs, `load` succeeded with fewer edges than the file had.

**Cause.** `edges` is iterated after the rows, and `readline` discards earlier lines.

**Failed attempt.** `load` requested the first record of an asynchronous `edges` at once, and failed if that source had ended without a record and without I/O. The test passed.
But the released manual promises "rows, and then edges", and two kinds of correct program then lost edges without an error: a generator that filters an edge file by
the ids that the rows' generator has seen, and one that takes a snapshot of collected edges. The change was withdrawn.

**Why no start time works.** A generator over `readline` must start before the event loop's next turn, and those generators must start after the last row. Both are
opaque objects, and neither can be restarted. Only a patch of the prototype of `readline.Interface` could observe the discarded lines, and it would change Node.js for the whole process.
Creating the interface inside the generator avoids the loss.

**Second failed attempt.** That patch was built. During a load, a wrapper of `emit` marked each interface that emitted a line without a listener. The load failed if the code that produced
the next edge, identified by `AsyncLocalStorage`, then listened to one. That refused the plain generator, but a model tester of the change found four faults, and it was undone.

| Source | Result with the patch |
|---|---|
| A stream that reads ahead | At first the load succeeded with 89 of 300 edges, which was repaired |
| A piped web stream | Undetected, since it reads outside the load's context |
| A generator that awaits something between creating and iterating its interface | Undetected: about 24,000 of 30,000 edges, as without the patch |
| A correct reader that ignores a child process's banner | Refused. A further condition repaired that in a trial, but not the two cases above |

**Test.** "known issue: a load loses the leading lines of a readline interface in edges" is an expected failure. "an asynchronous source of edges starts after the last row" guards the other order.
