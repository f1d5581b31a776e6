# One damaged batch keeps other tenants' erased data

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

**Not built.** Moving the damaged tenant's batches to a stream of its own would end the repair by putting the original segment back.

**Fix.** The first attempt, without its two losses. The collector overwrites covered payloads in place, in segments and packs, and leaves their directory entries and checksums. So an old backup gets a checksum error and never a shorter log.
It writes no object back in which a needed payload fails its checksum. A third loss showed in the design: after a false end, a checkpoint covers the positions of batches that it lacks, so nothing after such a seal is touched.
The fill is a fixed text and not zeros, because a drive can produce those, and a reader must prefer an intact copy to them.
The model has no step for this. The condition is that of the trim, and no header changes.

**Tests.** `damaged_batch_keeps_no_segment_of_another_tenant` was an expected failure. It now also has packs, shared segments and a damaged directory, and repairs the tenant afterwards.
`damaged_segment_keeps_no_batch_of_another_tenant` is the expected failure for [what remains](../remaining-leaks.md).

**Cost.** One GET and one PUT for each object of the tail, whenever the set of its damaged tenants changes or another node collects it. `verify` of 0.4.0 reports the redacted objects as damaged too.
