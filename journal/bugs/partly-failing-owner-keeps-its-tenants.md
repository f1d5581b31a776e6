# A partly failing owner kept its tenants

**Found by** model testers who had not written the code.

**Symptom.** With 85% of one node's requests refused, its tenants had no commit for up to 39 s. With writes of 2.2 s, it was 31 s. Hanging writes caused 10 to 20 s.

**Cause.** Any successful upload of the same size ended the stall, while the first unconfirmed slot still waited.

**Fix.** The stall is the age of the oldest unconfirmed record; see [stalls and witnesses](../stalls-and-witnesses.md).

**Test.** `fault_of_an_owner_delays_no_commit_by_10_seconds` and `fault_of_an_owner_builds_no_backlog_of_10_seconds` run a grid of 37 faults. `only_node_with_delayed_writes_delays_no_commit_by_10_seconds` was an expected failure.
