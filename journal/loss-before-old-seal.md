# The loss of the segment before an earlier release's seal is silent (open)

**Found by** a model tester of the fixes of the log and of backups, on real processes. Build `4e462dd` sealed a stream and crashed, the last segment was lost, and this build served 9 of 10 rows.

**Cause.** That build's seals do not say which slots were occupied.

**Why it is open.** A sealer writes several slots at once. If it crashes when only the second seal has landed, an intact stream has the same objects as this damaged one.
Reporting both would turn a plain crash into a `corruption` that no object repairs.

**Test.** `seal_of_an_earlier_release_reveals_the_loss_of_the_last_segment` is an expected failure.
