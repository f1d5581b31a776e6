# Reads of 2.3 s failed a working node

**Found by** a model tester who had not written the code.

**Symptom.** A node that acknowledged every commit lost its tenants after 7 to 12 s.

**Cause.** A hedge timed out after 2 s, which started a test download, and that test counted as a stall after 1 s.

**Fix.** No large test runs while small requests are slow, and a download counts as a stall only after 2 s.

**Test.** `owner_whose_commits_are_timely_keeps_its_tenants`.
