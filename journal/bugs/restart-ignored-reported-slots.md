# A restarted owner served 3 of 6 acknowledged commits, although its peers knew of the loss

**Found by** a model tester who had not written the code. The bucket lost the three newest segments, and the owner was killed and restarted at once on a store with 2 ms of latency.

**Cause.** Peers [pushed their evidence](../reported-slots.md) to a new process in their first probes, and the search read it only while it ran. A fast store finished the search first. A successor that had
been paused or cut off from the writer never got the other members' evidence at all.

**Fix.** Each search asks all healthy members for their slot. The check of the seal, which precedes every open, and the collector wait for the answers, and search again if one is beyond the end.
Asking before the search would keep a seal out of a lost segment's slot, but one hung member would then add 1.5 s to every takeover. Beside the search, most of that time passes during the lease wait.

The model needed no change: its `verify` step already saw the report of any member. The code did not implement that, and the model could not show it.

**Tests.** `restarted_owner_learns_of_lost_segments_although_the_bucket_is_faster_than_its_peers` and `successor_that_has_missed_the_reports_learns_of_lost_segments_from_any_member`.

**Cost.** One small message to each member for each search. A member of 0.4.0 does not answer it, and contributes only its probes.

A peer that does not answer in time is [a separate bug](paused-peers-gave-no-evidence.md).
