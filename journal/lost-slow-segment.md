# The loss of a slow segment ended an idle stream

**Found by** a model tester of the fixes of the log and of backups, on real processes. One PUT took 1 s while 14 later segments landed. After 15 idle seconds, a crash and the loss of that segment, 1 of 16 rows was served, and the 14 were deleted.

**Cause.** Only a later header shows that a slot was confirmed, and an idle writer stored none.

**Fix.** If the last header counts an earlier slot as unconfirmed, the writer adds one empty segment, once every slot is confirmed and 0.5 s have passed since the last one began.
In the model's scenario of lost objects, the writer may now start an empty segment at any step. Omitting one breaks no safety property, so there is no new mutation.

**Cost.** One segment after a burst that ends with overlapping uploads, unless a checkpoint covers it first. No format change.

**Still open.** A writer that crashes before that header leaves a bucket which, after the loss, equals one where the PUT never landed
(`loss_of_a_slow_segment_is_found_if_its_writer_crashed_at_once`, an expected failure). Only a second round trip before each acknowledgement would close that.

**Test.** `one_idle_segment_reveals_the_loss_of_a_slow_segment` failed before the fix.
