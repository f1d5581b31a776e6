# `compact` listed no holder, although a pin or a cursor kept the deleted rows

**Found by** a model tester who had not written the code. While a compaction ran, another client committed a row and pinned a snapshot, or read a first page. The reply had an empty `retained_by`, and the deleted row was still stored 964 s later.

**Cause.** Only holders at or before the compaction's starting position were considered.

**Fix.** A holder at any position is listed if it has an object that the present state lacks.

**Test.** `compaction_lists_the_holders_that_start_while_it_runs`.

**Cost.** A holder can be listed whose only replaced runs are newer than the compaction's start.
