# Late evidence missed a copy that the recovering process had not seen

**Found** as the limit of [the fix before](late-evidence-missed-deleted-and-copied-tenants.md). A tenant was recovered without its lost segments, deleted or opened by another process, and then copied.
After the evidence had arrived, the copy was still served without acknowledged rows.

**Cause.** Only the memory of the recovering process linked a copy to the recovery, and only a source's owner learns of a copy.

**Fix.** The link is now stored with the data. A takeover adds its stream and end to the manifest's `recovered_ends`, and tombstones, undeletes and copies inherit that list. Once the loss record exists,
the process scans the manifests that have changed since the takeover. A copy writes the list to its target's tombstone before it looks for loss records, so it either fails or is visible to the scan.

| Option | Result |
|---|---|
| Tell every member of each copy | Not built. It misses a recovering process that is unreachable at that moment |
| Store a `copies/<source>/<target>` object for each copy | Not built. It needs a new prefix in access policies, a collector, and a walk through copies of copies |
| Store only the source's name in a copy | Not built. The chain breaks when the name of an intermediate copy is reused |
| Inherit the ends, and look for their loss records at each open | Not built. It adds requests to every open for a day, and does not stop a copy that is already open |
| **Inherit the ends, and scan once there is evidence** | Chosen. A takeover makes no further request |

The remembered names stay. They mark the recovered tenants within a second, without a listing, and also after an owner of 0.4.0 has dropped the list.

**Wrong guesses.** The first scan compared the times in the listing with the store's time from its `Date` header. The simulated bucket dates objects by another clock, so the scan found nothing.
It now starts from the loss record's own modification time, less the time since the takeover.
The scan was also meant to replace the tracking of copies in memory. But the simulator's listings lag by 5 s, so a new copy was then served for longer than `late_evidence_reaches_a_copy` allows. The tracking stays, and now also covers
the copies that the recovering process makes itself. To ask each member for its open tenants with that end would be as fast for all copies, but needs a new message, and was not built.

**Tests.** `late_evidence_reaches_a_copy_of_a_tenant_that_its_recovering_process_no_longer_owns` was an expected failure. `late_evidence_reaches_an_undeleted_copy_of_a_purged_copy` and `late_evidence_reaches_a_copy_in_progress` also failed before the fix.
In `late_evidence_reaches_a_copy_between_other_processes_although_listings_lag`, only a repeated scan can find the copy.

**Cost.** A manifest has one more entry for each takeover of the last day. A copy of such a tenant makes two lookups for each entry. After a loss, each recovering process lists all manifests and reads the changed ones, up to ten times in a day.
A copy that the recovering process has not seen is marked when a scan reaches it, which with many tenants or lagging listings is later than the second that a direct mark takes.

**What remains.** The limits of [all late evidence](paused-peers-gave-no-evidence.md): the recovering process must still run ([since relaxed](restart-before-late-evidence-hid-the-loss.md)), and a node of 0.4.0 that writes the manifest or makes the copy drops the field.
