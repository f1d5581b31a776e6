# A late commit with a renewed ticket deleted a later load's edges, and passed a barrier

**Found** by a model tester of the client fixes. A killed job's second attempt at `delete(["a"])` arrived after a later load of 100 edges of `a`, and deleted them. Likewise, an `add_texts` stored its document after a later `delete(filter=…)` with the same ticket number.

**Cause.** [Renewed tickets](late-commit-with-a-shared-ticket.md) were compared only with the keys of rows and edges. The ends of edges, and barriers, counted only for a higher number.

**Fix.** Both checks use the same functions for the ends of edges. A barrier also applies to an earlier load's ticket that was renewed before it.

**Tests.** `renewed_ticket_does_not_delete_the_edges_of_a_later_load` and `barrier_refuses_a_renewed_ticket_with_the_same_number`.

**Cost.** An edge takes three of the million recorded keys.

This fix [starved deletions](edge-load-starved-a-deletion.md).
