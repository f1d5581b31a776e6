# Two clean restarts kept a purged row beyond 15 minutes

**Found by** a model tester of the operator's tools, who restarted a single node 100 s and 500 s after a purge.

**Cause.** A restart discards the pending collection, and the node first listed its reminders after 300 s.

**Fix.** It does so after 90 s, when the reminders of its own shutdown are due. A node that never runs for that time plus a collection's 2 to 3 minutes still erases nothing.

**Test.** `purged_row_is_erased_in_time_despite_two_restarts`.

**Cost.** At most one more LIST for each start.
