# The loss of the segment before an earlier release's seal is silent (open)

**Found by** a model tester of the fixes of the log and of backups, on real processes. Build `4e462dd` sealed a stream and crashed, the last segment was lost, and this build served 9 of 10 rows.

**Cause.** That build's seals do not say which slots were occupied.

**Why no fix is possible.** Two runs of that build leave the same bytes:

1. Slots 0 to 9 are acknowledged. A sealer stores a seal in slot 10 and crashes. The bucket loses slot 9.
2. A sealer tries slot 8, and the live writer wins it and crashes. The sealer then sends seals to slots 9 to 24 at once, and crashes when only that of slot 10 has landed.

Both have segments in slots 0 to 8, nothing in slot 9, and in slot 10 a seal whose bytes depend only on the stream and the slot. The second bucket is intact and must open,
so the first opens too. The [end record](../end-record.md) cannot help, since that build stores none. Seals of this build name the occupied slots.

**Test.** `seal_of_an_earlier_release_reveals_the_loss_of_the_last_segment` is an expected failure.
