# Open: TypeScript's `load` loses the leading lines of a `readline` source in `edges`

**Found** by a model tester of the client fixes. In two of four runs, `load` succeeded with fewer edges than the file had.

**Cause.** `edges` is iterated after the rows, and `readline` discards earlier lines.

**Rejected fix.** Starting `edges` at once would end a generator over edges that are collected while the rows are read, and lose those instead. Creating the interface inside the generator avoids the loss.

**Test.** "known issue: a load loses the leading lines of a readline interface in edges" is an expected failure.
