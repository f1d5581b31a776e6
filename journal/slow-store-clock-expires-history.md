# A slow store clock ends a history early

**Found by** a model tester of the fixes to the history. It is a regression of taking timestamps from the store's `Date`.

**Symptom.** The store's clock is behind, and is then corrected.
Pins, history and deleted tenants of that period expire early by the offset.

**Cause.** Timestamps follow the store's `Date`, and keep its error after the correction.

**Still open.** A draft delayed expiry by the size of the correction, but only until a restart. It was not finished or tested.

**Test.** `history_from_a_slow_store_clock_survives_a_restart` is an expected failure.
