# A slow host with the store and one node outvoted two correct nodes

**Found by** a model tester of the [fix for a slow store clock](slow-store-clock-expires-history.md). A pin expired early, and `at_time` included a later commit.

**Cause.** Any one peer could confirm the store's time, although another contradicted it.

**Fix.** A peer that disagrees with the store suspends every confirmation for 10 s.

**Test.** `peer_confirms_the_store_only_if_no_other_contradicts_it`.

**Cost.** With two wrong nodes, their records keep a range. A wrong clock that the store shares with the owner or with all peers has [its own entry](store-shares-a-wrong-clock.md).
