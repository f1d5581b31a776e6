# A damaged tenant kept purged rows in the segments after its stream's end

**Found by** a model tester who had not written the code. The last uploads of a killed writer landed after the fence, and another tenant of that stream had a damaged manifest. A purged tenant's rows were still in those segments after 931 s.

**Cause.** Only the final sweep deleted such segments, and it waits until the trim has reached the end. The [redaction](damaged-batch-keeps-stream.md) took only the slots from the trim to the end.

**Fix.** The redaction takes every listed segment, so also a late one below the trim. It includes those after the end once the final sweep's check has confirmed that end.
A batch there was never committed, so a checkpoint may never cover its position. It is redacted once its tenant's manifest is no longer bound to the stream.

Deleting these segments was rejected. The damaged manifest may be the only proof that the end is false, and its tenant then needs them. For that reason the check may pass an unreadable manifest here:
that tenant's batches and all headers stay.

**Test.** `damaged_tenant_keeps_no_erased_row_after_the_end_of_its_stream`, with and without late batches of the damaged tenant. It also repairs that tenant, and requires the stream's collection. No test has a late segment below the trim.

**What remains.** An upload that lands after the redaction, which starts two minutes after the first collection, stays until the next one: when the set of damaged tenants changes, or another process collects the stream.

**Cost.** Up to two GETs and one PUT for each segment after the end.
