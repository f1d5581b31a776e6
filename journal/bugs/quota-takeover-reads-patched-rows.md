# A takeover near the storage quota read every patched row

**Found by** a model tester who recorded clients' requests: no commit for 35 s, with 330 MB on 100 Mbit/s.

**Cause.** Only the owner's memory had the sizes of bulk-patched rows, and their upper bound exceeded the quota.

**Fix.** A run remembers the stored size of each field that a patch replaces. That depends on no patch, so it is never invalidated, and can be stored before the patch exists.
From write version 4 it is stored with the dead marks:

- A patch that fits only after a measurement waits until the manifest has the result. So a successor does not find that record without its sizes.
- Patches that the upper bound has admitted are measured in the background once the bound exceeds 90% of the quota, also if the quota is set later.
- A merge measures the rows of its output that were patched meanwhile, before it is installed.

**Rejected.** A stored total is only a bound after the next write, and a full tenant needs the exact size. A first attempt stored each row's change under
the present overlay. It could be stored only after the patch was in the log, so a failure before the next checkpoint still caused the stall, and every further patch read the rows again.

**Tests.** `takeover_near_the_storage_quota_reads_no_patched_rows` (94 s of virtual time before) and the others of `quota_takeover.rs`;
`stored_field_sizes_stay_exact_after_later_writes_and_takeovers`; `growth_is_a_bound_and_then_exact`.

**A regression.** At first every such patch waited for a running checkpoint, also if no size was new. A model tester of the fix got 504 that way at 10 Mbit/s.
`patch_near_the_quota_does_not_wait_for_a_long_checkpoint` shows it.

**Cost.** Near the quota, the first patch of a field in some rows takes one more manifest write, for which it waits up to 3 s. Later patches of that field read no rows.
The marks grow by up to about 2 bytes for each measured field of a row, until the run is merged.

**Still open.** If a checkpoint delays the manifest write beyond those 3 s and the owner fails before it ends, the successor reads the rows. A model tester of storage found that.
`takeover_reads_no_rows_that_were_patched_during_a_long_checkpoint` is expected to fail, with 99 s of virtual time.

A wait of 10 s was tried and undone. The outage remained, because hedges stretched a checkpoint of 7 s past 14 s, and on a slower link the patch got 504 again.
A fix has to write the manifest during the checkpoint, and ahead of its uploads. That was not attempted: the same lock decides which objects are deleted, so a mistake there would lose data.

**Limits.** An owner that fails during the background measurement leaves it to its successor. A commit waits for it only if the rest of the quota is used up first, as it would on that owner.
Rows that are patched while a checkpoint writes them are measured by the next commit that needs them; they are at most one memtable.
