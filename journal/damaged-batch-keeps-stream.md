# One damaged batch keeps other tenants' erased data (open)

**Found by** a model tester of the core. After a crash, one byte of a tenant's batch in a shared stream was changed. Values that nine other tenants had erased were
under `streams/` after 15 minutes, in segments without any record of the damaged tenant.

**Cause.** Collection only raises the trim, which cannot pass a batch that no checkpoint covers.

**Not fixed.** Covered segments above the trim would have to be emptied, or the damaged tenant's batches moved. Either changes the log protocol and its model, where a mistake
loses commits, and neither was tried for lack of time. Repairing or deleting the damaged tenant frees the stream.

**Test.** `damaged_batch_keeps_no_segment_of_another_tenant` is an expected failure. It first passes without the damage.
