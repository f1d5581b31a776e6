# CI ignored the audit's 10 s verdict

**Found by** a model reviewer of the tests.

**Symptom.** `test_audit.py` passed although a tenant acknowledged no commit for over 10 s.

**Cause.** On real processes that time depends on the load of the machine, so the verdict was excluded.

**Fix.** `audit_faults.rs` injects 17 of the audit's faults into one simulated cluster, in a random order, and applies the same verdict in virtual time.
It omits the faults of disks and of CPU load. Its first run found that a node never rejoined after lost responses, in a change that had not landed yet.

**Test.** `no_fault_of_the_audit_stops_commits_for_10_seconds_on_shared_streams`, and the same on dedicated streams.
