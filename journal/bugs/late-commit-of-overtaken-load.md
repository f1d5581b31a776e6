# A late commit of a repeatedly overtaken load overwrote newer rows

**Found by** the developer of [load tickets](late-commit-of-another-process.md), as their known limit.

**Cause.** Short loads would refuse a slow commit forever, so after four refusals a load dropped its ticket, for all its remaining commits.

**Fix.** Loads keep their ticket, and the owner ends the starvation. At the fourth refusal of one request id, it starts to record the hashes of the rows and edges that
later tickets write. It then admits an overtaken commit that shares none of them. If a commit of upserts that has been refused four times does share some, it is
admitted without those upserts. That is right for a late commit, and also for one of a running load: the other write has followed its first attempt, so the two are
concurrent, and either may win. Any other overlap is refused with a newer ticket. The record keeps the fingerprint of the whole request. Nothing new is stored.

| Rejected design | Why |
|---|---|
| Retry with a ticket, without a limit | A slow upload never completes beside a steady stream of `add_texts` |
| Refuse on an overlap only | One frequently loaded row starves the load |
| Omit overlapping upserts at the first attempt | The load may have read that record after the other write, and then must win |
| Record only the keys of the starved commit | Each further commit of the load would be uploaded several times |
| Make other loads wait for the starved one | They would wait for a timeout whenever it has died |

**Tests.** `test_late_commit_of_a_repeatedly_overtaken_load_overwrites_no_row` failed before. `test_overtaken_load_precedes_the_later_load_of_its_row`,
`test_only_one_commit_of_an_overtaken_load_is_repeated` and the unit tests of `load_fence.rs` cover running loads.

**Cost.** Up to 100,000 hashes for each tenant with a starved commit, until the first load that follows ten minutes without an overtaken commit. They are computed under the head's lock.
A commit is refused again whenever newer loads fill that table during its upload.
