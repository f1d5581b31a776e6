# A pin from after a `compact` kept the erased rows

**Found by** a model tester who had not written the code. A pin existed at the present position, `compact` ran, a second pin was created, and the first was removed. The rows were still stored 961 s later, although every listed holder had ended.

**Cause.** The second pin shared the first one's snapshot. So did a new pin at the limit of 32 positions.

**Fix.** A new pin does not share a snapshot that has runs from before the last compaction. It logs a record without effects, and pins that position; see [the decision](../new-holders-get-new-runs.md).
A compaction now also stores its last position at once, so that a successor knows which pins precede it.

**Tests.** `pin_after_a_compaction_keeps_no_replaced_run` and `pin_beyond_the_limit_shares_no_snapshot_from_before_a_compaction`.

**Cost.** Such a pin takes a position and a checkpoint. With 32 pinned positions, it gets `limit_exceeded`, as it does after a write. A compaction during which a checkpoint was written takes one more manifest write.
