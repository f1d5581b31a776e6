# A late `copy` read the tenant that had reused its source's name

**Found by** a model tester of the clients. A proxy delayed a `copy` until the source had been deleted and recreated. The target then had the second tenant's rows.

**Cause.** The SDKs sent only the target's incarnation.

**Fix.** They look up the source too, for which `read` now suffices, and send `Lantern-Source-Incarnation`. The target's owner compares it with the manifest that it copies.
An absent source is sent as 0, so the target still answers a repeated copy. A key in the body was rejected, because released nodes refuse unknown keys; they ignore the header.

**Test.** `test_late_copy_does_not_read_a_recreated_source`, `copy_reads_only_the_named_source_incarnation_through_every_node`.

**Cost.** One more lookup for each copy. A new call with the same request id looks the source up again.
