# Delayed writes caused takeovers

**Found by** a model tester of takeovers.

**Symptom.** While the bucket delayed 70% of all writes, healthy nodes lost their tenants: 33 takeovers in 100 s of virtual time.

**Cause.** A node whose hedges happened to succeed counted as a witness that the bucket worked.

**Fix.** A node is no witness while over 15% of its PUTs of the last 10 s were overdue.

**Test.** `brownout_of_delayed_writes_starts_no_takeover`, with 30 to 97% of the writes delayed.

**Cost.** A node that really loses the bucket during such a brown-out keeps its tenants until another has recovered.
