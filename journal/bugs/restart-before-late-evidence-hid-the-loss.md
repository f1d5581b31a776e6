# A restart before late evidence hid the loss

**Found by** a model tester who had not written the code. An owner recovered 6 of 10 acknowledged rows while its peers were paused, and restarted once more before they resumed.
The tenant then served 6 rows for good, and `verify` reported nothing.

**Cause.** A process compared reports only with the ends of its own takeovers, although the manifest had the earlier ones in `recovered_ends`.

**Fix.** Each open, undelete and copy remembers all ends of the manifest that it writes, until they expire. A takeover makes no further request.
The scan starts at the time of the original takeover, which follows from the entry's expiry time, so it also finds the tenants that were not opened again.

| Option | Result |
|---|---|
| Treat an inherited end like one of the process's own | Not built. Such a process marks by name, so one that got the report late would store an accepted loss again, or mark a new tenant of that name |
| Act only on evidence that arrives after the open | Not built. It misses a tenant that is opened after the peers have resumed |
| Store a second object that outlives the loss record | Not built, since it is a new format. It would tell an accepted loss from one that was never recorded |
| **Act only while the manifest still has the end** | Chosen. A mark replaces the end, so an accepted loss of a marked tenant stays accepted |

**Tests.** `late_evidence_after_a_restart_reaches_a_reopened_tenant_until_the_loss_is_accepted` and `late_evidence_after_a_restart_reaches_a_tenant_that_is_undeleted_later` failed before the fix.
The owner of a copy now marks it without a scan, so `repeated_scan_marks_an_unopened_copy_although_listings_lag` covers the repeated scans.

**Cost.** One name in memory for each end of each opened tenant, for at most a day. The loss record is stored one manifest read later.

**What remains.** Each of these has an expected failure in `late_losses.rs`.

- If no affected tenant is opened within a day of the takeover, no process compares the evidence.
- A write of release 0.4.0 drops the ends, and they expire after a day.
- New with this fix: if the operator deletes the record before a scan has marked an affected tenant, opening that tenant stores it again. Without a second object, that state equals the one of this bug.
