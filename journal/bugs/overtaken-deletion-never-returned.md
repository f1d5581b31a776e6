# A LangChain `delete` never returned while another client ran short loads

**Found** by a model tester of the client fixes. It is a regression of [keeping the ticket](late-commit-of-overtaken-load.md). A distant client's `delete` was refused for as long as a nearer one
loaded an unrelated edge, or one of its ids, in a loop.

**Cause.** The fence took any later edge for an overlap with any deletion, and omitted superseded writes only from upserts. The clients repeated a refused commit without a limit.

**Fix.** The fence records the two ends of each edge. A starved deletion leaves out the rows that later tickets have replaced; a `delete` still removes their edges, as if it had preceded them.
A commit fails at its 32nd refusal. That remains possible if every attempt meets a newer edge of a row that it deletes, or a newer deletion by filter of a row that it names.

**Tests.** `test_deletion_completes_although_other_loads_overtake_it` and `test_deletion_completes_while_other_loads_keep_adding_edges_of_its_row`. The tester's script failed before the fix.

**Cost.** An edge takes up to three entries of the fence's table.
