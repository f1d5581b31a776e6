# A query went on for minutes after its timeout

**Found by** a model tester of limits who had not written the code.

**Symptom.** An aggregate of 150 bytes over one row with long arrays got 504, and kept its thread for another 294 s. Three of them failed every other query of the node.
An `edge_filter`, `$elemMatch`, a fuzzy phrase and `min` over long strings outlived their timeouts by 3 to 9 s.

**Cause.** A task can be cancelled only when it yields, and loops yielded between rows. But the work for one row is the product of its values and the request's groups, operators or words.

**Fix.** The primitives on one row's values and tokens record their steps, and the loops around them yield by those steps.

- The aggregate reads values from a `ValueReader`, and adds each to its groups in batches.
- `ValueFilter` has an explicit stack, and the evaluator of edges is a future.
- Phrases with patterns, highlights and snippets read one token at a time.

The new test and a reading of the code found four more cases. The dictionary of a memtable's path was built in one poll, as was the analysis of several large rows.
Conditions that the index cannot decide tested all values of a row at once. The 32 queries of a request each ran one iteration in every poll, which took 1.4 s for a `get`.

**Tests.** `isolation` in the engine tests, and `joined_futures_share_one_slice_and_none_starves`. [The design](../request-budgets.md) has the numbers and what is still open.

**Cost.** A filter on edges copies their fields once, and allocates one future for each edge.
