# A store and one node that were two hours ahead erased pins and history

**Found by** a model tester of the [fix for a shared wrong clock](store-shares-a-wrong-clock.md). Two of three nodes were right, and the jump lasted 40 s.

**Cause.** The store rejected the right nodes, so they were evicted and no longer probed. Their samples ended 10 s later. The first fix had passed a simulation in which nobody was evicted.
And any two nodes outvoted a third, so two fast nodes of five would have discarded three right clocks.

**Fix.** The sample of a peer that is over 15 minutes behind the store stays for 24 hours while that difference lasts, unless its clock was seen to jump or was outvoted. Outvoting takes a majority.

**Tests.** `peers_that_a_fast_store_rejects_count_after_their_eviction` and the tester's script failed before the fix. `evicted_peer_whose_clock_jumped_back_delays_no_expiry` is the control.

**Drift.** A model tester of this fix let the clock drift past 15 minutes, and lost the same data. The last samples were just under that limit when the rejections began, so the limit is now 14 minutes.
`peer_that_a_drifting_store_rejects_counts_after_its_eviction` failed before that.

**Cost.** If such peers were the wrong ones and never return to their addresses, expiry is late by their offset for up to 24 hours, and times can be refused.

**Open.** After 24 hours, or after a restart of the fast node, no running member has a reading of a right clock. That is the case in which the store and all nodes share one.
A model tester also found that a slow peer which leaves keeps its vote, now from 14 minutes on: `slow_peer_that_the_store_accepts_loses_its_vote_when_it_leaves` is an expected failure.
