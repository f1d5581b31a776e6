# The loss of a slow segment ended an idle stream

**Found by** a model tester of the fixes of the log and of backups, on real processes. One PUT took 1 s while 14 later segments landed. After 15 idle seconds, a crash and the loss of that segment, 1 of 16 rows was served, and the 14 were deleted.

**Cause.** Only a later header shows that a slot was confirmed, and an idle writer stored none.

**Fix.** If the last header counts an earlier slot as unconfirmed, the writer adds one empty segment, once every slot is confirmed and 0.5 s have passed since the last one began.
In the model's scenario of lost objects, the writer may now start an empty segment at any step. Omitting one breaks no safety property, so there is no new mutation.

**Cost.** One segment after a burst that ends with overlapping uploads, unless a checkpoint covers it first. No format change.

**Second fix.** A writer that crashed before that header still left no evidence. Now, if a segment is stored 0.5 s or more after a later one, the writer raises its
[end record](../end-record.md) before it acknowledges either. That adds one PUT to commits that have already waited for 0.5 s.

**What no cheap fix covers.** A segment that was overtaken by less, before a crash within 0.5 s, is like a stream's last segment. Take two runs with the same requests: in one
the PUT lands, is acknowledged and is lost; in the other it never lands. Unless a write follows that PUT and precedes the acknowledgement, both leave the same bucket,
and the second is intact. Such a write would add a round trip to the commits of every reordered upload under ordinary load.

**Tests.** `one_idle_segment_reveals_the_loss_of_a_slow_segment` failed before the first fix, and `loss_of_a_slow_segment_is_found_if_its_writer_crashed_at_once` before the second.
