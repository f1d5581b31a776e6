# A skewed node's estimate of the store's time stayed up to half a second off

**Found by** a model tester of the [fix for a slow store clock](slow-store-clock-selects-later-state.md). A time 50 ms after a commit selected the state before it.

**Cause.** The estimate was the middle of the second in the first response's `Date`.

**Fix.** A range includes a second on either side of such an estimate, and a peer's time within that replaces it. Each response also clamps the estimate. That alone was the first attempt, and failed the
tester's script: a node polls once a second, so its responses have one phase. Times remain only as exact as the node's clock if that agrees with the store.

**Tests.** `range_contains_the_true_time_at_every_phase_of_the_date` and `responses_narrow_the_estimate_of_a_skewed_node`.

**Cost.** An undecided range is a second wider.
