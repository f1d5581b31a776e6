# A skewed node's estimate of the store's time stayed up to half a second off

**Found by** a model tester of the [fix for a slow store clock](slow-store-clock-selects-later-state.md). A time 50 ms after a commit selected the state before it.

**Cause.** The estimate was the middle of the second in the first response's `Date`.

**Fix.** While the clocks differ, each response clamps the estimate to its own second and round trip. Times remain only as exact as that, or as the node's clock if it agrees with the store.

**Test.** `responses_narrow_the_estimate_of_a_skewed_node`.

**Cost.** None.
