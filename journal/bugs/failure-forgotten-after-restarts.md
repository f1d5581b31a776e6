# The status forgot a failed node

**Found by** a model tester of the console.

**Symptom.** One node of three was killed, and the others were restarted in turn. The verdict was `healthy`, with no failure.

**Cause.** Failure records were only in the memory of their witnesses.

**Fix.** One node stores the failures and stops in `cluster/failures`, and each node reads them when it starts. Takeover records stay in memory. Asking the peers at start-up would not survive a restart of all.

**Test.** `failed_node_is_reported_after_a_rolling_restart_of_the_others`.

**Cost.** One GET at start-up. Within 24 hours of a failure, one GET and one PUT for each failure or stop.
