# A late commit overwrote the later load whose ticket it had adopted

**Found** by a model tester of the clients. An old job's commit was refused once, sent again, and delayed, and the job was killed. The new job then wrote those rows and succeeded. The delayed attempt reverted 100 of 100.

**Cause.** A refusal returns the number of the later load, so that two running loads do not keep refusing each other. From then on, nothing told the two apart.

**Fix.** A renewed ticket also names its load's first ticket, and the count of recorded commits. The owner keeps the key hashes of later loads' commits, and refuses the ticket again on an overlap.
After four refusals it omits the overlapping upserts, [as for an overtaken commit](late-commit-of-overtaken-load.md). The order of loads survives a takeover. Clients treat tickets as opaque, and nothing is stored.

| Rejected design | Why |
|---|---|
| A load ends with an empty commit under a new ticket | A late commit can arrive before that |
| The shared number expires at each commit of the later load | The earlier of two imports would depend on the table of 100,000 keys, which the other's commits in flight can fill |

**Tests.** `test_late_commit_does_not_overwrite_the_load_that_refused_it` failed before the fix. The three `renewed_ticket_…` unit tests cover starvation, a takeover and the bound.
`two_running_loads_need_one_renewal` wrote one row from both loads, and so required this bug. Its loads now write different rows.

**Cost.** Up to 8 MiB for a tenant with a renewed ticket, until the first load after ten minutes without one. They are scanned under the head's lock. In one run each of a debug build on three cores,
three concurrent imports of 700,000 rows took 6.2 s instead of 6.8 s with different ids, and 8.5 s instead of 5.4 s with the same ids.
This fix [starved slow loads](fast-import-starved-slow-load.md), and [missed edges and barriers](renewed-ticket-missed-edges-and-barriers.md).
