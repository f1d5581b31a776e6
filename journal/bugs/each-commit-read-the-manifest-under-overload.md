# An overloaded node read the manifest for each commit, and stopped

**Found** at [full size](../restarts-and-corpus-at-full-size.md), before the release. With five of fifteen nodes, commits fell from 11,000 to under 300 a second, and stayed there until the other ten had joined.
Each node had up to 28,000 reads queued in the class of the log, and one ran out of local ports.

**Cause.** A commit without `Lantern-Incarnation` first looked its tenant up if it had waited in a socket for a second, or if the membership lease had lapsed. Release 0.4.0 did that only for 3 s after a pause.
An overload causes both conditions, and each lookup read the manifest in the class of the log, ahead of the read that renews the lease. So the lookups kept the lease lapsed.

**Wrong guesses.** I first suspected the new hedges, and then the check for unreadable objects, since both were new in that build. The size of the reads, 22 kB, fitted neither.

**Fix.** The lookup only improves an outcome, so a tenant's commits share one after each pause, and one every 30 s without a lease. Concurrent `GET …/generation` calls share their reads too, since a client could have caused the same queue.

**Test.** `requests_that_check_the_manifest_share_its_reads`.
