# A failed copy made a later, empty tenant report corruption

**Found by** a model tester who had not written the code, as a regression of [the scan for copies](late-evidence-missed-copies-of-other-owners.md). Late evidence made a copy fail, as it should.
An empty tenant was then created under the target's name, and got `corruption` at the next scan, 21 s after the evidence.

**Cause.** `reserve_copy` stored the source's `recovered_ends` in the target's tombstone before its check, and every creation inherited the ends of its tombstone, even if it took no data from it.

**Fix.** A creation or copy inherits no ends from a tombstone without a history. That also covers a purged tenant, and a copy whose process crashes after the reservation.
A tombstone with a predecessor's history must keep its ends, so `reserve_copy` now also looks for loss records before it writes.

| Option | Result |
|---|---|
| Remove the ends again when the check fails | Not built. A crash or a failed write leaves them |
| Decide in `Log::create_tenant` | Not built. The log does not interpret the checkpoint state, and a copy's reserved tombstone has no history either |

**Tests.** `failed_copy_does_not_mark_the_next_tenant_of_its_target_name` failed before the fix. `late_evidence_after_a_restart_does_not_mark_the_successor_of_a_purged_tenant` covers the purge.
A first version of the former varied the copy's start time, and passed without the fix. It now blocks the copy's upload until the first three scans have run.

**Cost.** A copy of a tenant with recent takeovers makes three lookups for each instead of two.

**What remains.** If the loss record appears during the reservation's one write, and the target's tombstone has a predecessor's history, that name is still marked. No test shows that.
As before, a process marks by name the tenants that it has recovered or copied itself, even if the name has a new tenant by the time the evidence arrives.
