# Dead marks as a base and a delta

**Problem.** Each checkpoint uploaded all dead marks of its tenant, and each standby and reader downloaded them. Under churn they take about a byte for each row: a bit for the row, three for its edges, and the
incoming edges of deleted rows. At 4.7 million rows that is an estimated 7% of a checkpoint of 64 MiB. At 50 million rows it would nearly double every checkpoint.

**The floor.** A checkpoint of 13,000 overwrites changes about 55,000 marks, which are 110 kB as 16-bit values.

| Option | Verdict |
|---|---|
| An object for each run, written when its marks change | Uniform overwrites change every run in every checkpoint |
| A chain of deltas | It reaches the floor, but a cold open would read one object for each link |
| **One base and one cumulative delta** | Chosen. A cold open reads two objects in the same round trip |

With a base of `b` bytes and `d` bytes of changes in each checkpoint, a new base after `sqrt(2b/d)` checkpoints gives the least mean upload, `sqrt(2bd)`. That is the moment at which the deltas have cost as much as the base,
so the rule needs no rate. By this arithmetic a checkpoint uploads 1 MB instead of 4.5 at 4.7 million rows, and 3.1 MB instead of 45 at 50 million. **No tenant of those sizes was measured.**
A test with 400,000 rows and 2 million edges checks that 40 checkpoints upload less than 10 times the base.

Three decisions keep it safe:

- The delta is an exclusive or, and not a difference, so it is correct for any pair of states.
- A base has no overlays. They hold values of rows, which must not outlive the checkpoint that needs them.
- Only a base that the last manifest names is used again, so its object cannot have been marked for deletion. A new owner starts with a new base.

**Costs.** The writer keeps the base's bitmaps in memory, which at most doubles its marks and is not in the ledger. Bitmaps below 256 KiB get no base, because the second GET would cost more than they do.
