# No relay to an owner that accepted no new connection

**Found by** a model reviewer, and listed as a known issue.

**Symptom.** An owner answered probes on open connections, as with a full conntrack table. A node that needed a new connection to it failed its requests.

**Cause.** Only failed probes made a node use a relay.

**Fix.** If a request could not be sent and its target is still healthy 50 ms later, the next attempt goes through a random other node.

**Test.** `commit_is_relayed_to_a_healthy_owner_that_accepts_no_new_connection` was an expected failure.

**Cost.** Each request tries the direct connection first, which takes 2 s if the owner drops the connection attempt instead of refusing it.
