# Checking millions of client operations

**Problem.** A benchmark run has 3 to 45 million commits, and each must be checked in the same run that is timed.
The deterministic simulation needs the same checker for a few hundred operations, many thousands of times.

**Options.**

| Option | Why not, or why |
|---|---|
| Search for a linearization (Knossos, Porcupine) | Exponential in the number of concurrent operations; the hottest tenant has about 200 in flight. Not built. |
| Infer a dependency graph from list appends (Elle) | Needs a special workload, so the timed chunks would go unchecked. Not built. |
| Verify the order that the server claims | Every reply names a log position. If that order agrees with real time and explains every read and precondition, it is a witness of strict serializability. Chosen. |

Trusting the claimed order cannot hide a violation: a wrong position fails one of the checks. It could reject a history
that some other order explains, but a wrong position is a bug too.

**How it stays small.** The attempts of a request id are folded into 40 bytes as their replies arrive, and a write is
12 bytes. A row stores its writer's transaction index, so an observation needs no lookup table. The checks are three
sorts and a binary search for each observation.

**Four models in one observation.** A search result returns the row's fields, not its postings, so it cannot say which
version of the text is indexed. Rows therefore describe themselves: the revision selects one of seven marker words,
the row stores its distance from a fixed probe vector, and each edge repeats the revision. A reply in which the models
disagree is a P3 violation by itself. A stale text index escapes one row in seven, and is caught by the next.

**Auditing every row without reading it.** Reading 3.5 million rows from empty caches would take longer than the run.
The audit groups all rows by `revision % 61` and compares the counts with the history, then reads a sample in full.

**Wrong guesses.**

- The first generator let an overwrite pick a key whose insert was still in flight. If the overwrite is ordered first,
  the insert leaves its edges in place, which the checker would report. Keys now become eligible when acknowledged.
- A delete removes incoming edges too, so a row's expected edges would depend on other rows' histories. Edges point
  only to rows that are never deleted; the reference model's property tests cover the other case.

**Evidence that it finds bugs.** `tests/history.rs` has a rejected history for each kind of violation.
`tests/workload.rs` injects seven bugs into the reference model and expects the matching promise for each.
