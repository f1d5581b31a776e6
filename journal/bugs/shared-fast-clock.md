# A fast clock that all nodes shared made a time select an earlier state

**Found by** a model tester of the [fix for a slow store clock](slow-store-clock-selects-later-state.md), which caused it. Two nodes on one host were 20 s ahead, and a restore by time dropped a commit from before that time.

**Cause.** A peer could confirm a wall clock that was ahead of the store, and the record then had no range. That was meant to keep times usable with a slow store, but a peer is no independent witness of the wall clock.

**Fix.** Peers confirm only the store's time.

**Test.** `time_is_exact_or_refused_with_one_wrong_clock`, which now has this fault. It therefore also allows a refusal for a slow store, which gives the nodes the same readings.

**Cost.** While the store is behind, a cluster refuses the times near its commits, as a lone node does.
