# A late commit of a failed load overwrote the load that succeeded

**Found by** a model tester of the clients.

**Symptom.** A `load` or an import timed out on a paused node behind a proxy, and was repeated through other nodes. When the node resumed, all 10,000 rows
went back to an earlier record of their id.

**Cause.** The failed run left request ids without an outcome, and the next one used other ids.

**Fix.** Those ids are resolved before the next run's first commit.

- Python and TypeScript keep them for the whole process, by tenant name, also after a cancellation and for LangChain's `add_texts`. A client with other URLs may
  talk to another database, so its `resolve` does not remove an entry. `LoadError` lists the ids.
- A killed import cannot record its ids. But it sends batches in order with at most `--concurrency` unfinished, so only that many of the first uncommitted ones can be in flight.
  Every later import into the tenant aborts those: `--restart`, a corrected file, another file or standard input. An aborted batch gets its id with a
  suffix, so the interrupted import can still be resumed.

A `load` in a new process and an import without the earlier state directory do not know the ids; [tickets](late-commit-of-another-process.md) cover those.
These designs were considered, and not built:

| Design | Why not |
|---|---|
| Resolve the ids before raising `LoadError` | The client has just failed to reach a node for its whole timeout. A killed process resolves nothing |
| Derive request ids from the content | Loading the same data again after a deletion would be replayed, and store nothing |
| A precondition on a row version in each batch | Needs the `read` scope and a query for each batch, and edges have no version |
| A deadline in each commit | A new peer message, whose safety would rest on wall clocks |

**Tests.** `test_late_commit_does_not_overwrite_the_next_import`, `test_late_commit_has_no_effect_after_a_restart`,
`test_import_is_resumed_after_other_imports_have_aborted_its_commits`, `test_late_commit_does_not_overwrite_the_next_load`, and their counterparts for
cancellation, LangChain and TypeScript failed before.

**Cost.** The first import after an interrupted one looks up each of that one's batches, and logs `--concurrency` aborted ids, 64 by default. A load sends one
`resolve` for each unknown commit.
