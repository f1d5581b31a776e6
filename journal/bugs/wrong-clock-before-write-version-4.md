# Before write version 4, a record can follow only one clock

**Found by** a model tester of the [fix for a slow store clock](slow-store-clock-selects-later-state.md), which caused it. At write version 3, a fast node's records got its time without a range, so a time selected an earlier state.

**Cause.** The later of the two clocks is safe only with the range, which earlier releases cannot read.

**Fix.** Until write version 4, timestamps follow the store's clock again. The deadlines of pins and deleted tenants still count from the later clock.

**Test.** `time_is_exact_after_a_clock_jump_at_write_version_3`.

**Open.** In that period a slow store clock still expires a history early, and makes a time select a later state. A single timestamp is wrong for one of two faults with the same readings.
A second attempt took the later clock at write version 3. The test below then passed, and `time_is_exact_after_a_clock_jump_at_write_version_3` got one of three rows. In both tests the node has the same
readings when it commits, and after a crash its record is all that remains. Keeping every such history 15 minutes longer would stop only the early expiry, and would delay each erasure with right clocks too.

Expected failure: `history_of_write_version_3_survives_a_slow_store_clock`.
