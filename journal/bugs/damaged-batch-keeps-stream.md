# One damaged batch keeps other tenants' erased data (open)

**Found by** a model tester of the core. After a crash, one byte of a tenant's batch in a shared stream was changed. Values that nine other tenants had erased were
under `streams/` after 15 minutes, in segments without any record of the damaged tenant.

**Cause.** Collection only raises the trim, which cannot pass a batch that no checkpoint covers.

**Rejected attempt.** The collector rewrote each segment of the sealed tail without its covered batches, by CAS. That passed the test and 400 simulation seeds, but a model
reviewer found two losses in it, by reading; neither was run:

- A backup, also an earlier release's, that has read a manifest before the covering checkpoint finds that tenant's last batches gone. No missing slot or trim reveals that, so it can exit 0 without them.
- One bad GET of a needed batch is written back for good.

**Second failed attempt.** The collector deleted the slots after the damaged tenant's last batch. That erased the value of the test, but after the damaged byte was put back, the tenant still got `corruption` instead of its three rows.
A missing slot may have held one of its batches, so a repair would need a new record
of the deleted slots, which earlier releases' backups would not know. Under load, most segments also have a batch of that tenant, and would stay.

So segments stay immutable. Repairing or deleting the damaged tenant frees the stream.

**Test.** `damaged_batch_keeps_no_segment_of_another_tenant` is an expected failure. It first passes without the damage.
