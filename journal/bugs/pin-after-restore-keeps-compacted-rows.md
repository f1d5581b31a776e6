# A pin shortly after a restore kept compacted rows

**Found by** a model tester who had not written the code. A pin within 30 s of a restore kept a deleted and compacted row for its whole TTL, although no `retained_by` had listed it.

**Cause.** The restore brought back the replaced runs, and the pin took them before the delayed compaction had replaced them again.

**Fix.** A new pin first runs that compaction. It does so before the check of its deadline, so a request that has timed out meanwhile creates no pin. The pin of a copy does not wait, since it ends with the copy, and damaged runs prevent no pin.

**Test.** `pin_after_a_restore_keeps_no_replaced_run`.

**Cost.** Such a pin takes as long as the compaction.
