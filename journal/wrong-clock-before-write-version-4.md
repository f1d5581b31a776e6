# Before write version 4, a record can follow only one clock

**Found by** a model tester of the [fix for a slow store clock](slow-store-clock-selects-later-state.md), which caused it. At write version 3, a fast node's records got its time without a range, so a time selected an earlier state.

**Cause.** The later of the two clocks is safe only with the range, which earlier releases cannot read.

**Fix.** Until write version 4, timestamps follow the store's clock again. The deadlines of pins and deleted tenants still count from the later clock.

**Test.** `time_is_exact_after_a_clock_jump_at_write_version_3`.

**Open.** In that period a slow store clock still expires a history early, and makes a time select a later state. A single timestamp is wrong for one of two faults with the same readings.
Expected failure: `history_of_write_version_3_survives_a_slow_store_clock`.
