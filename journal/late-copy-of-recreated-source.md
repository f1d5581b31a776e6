# A late `copy` reads the tenant that has reused its source's name

**Found** by a model tester of the clients. A proxy delayed a `copy` until the source had been deleted and recreated. The target then had the second tenant's rows.

**Cause**, from reading the code. The SDKs send only the target's incarnation, and the API has no condition for the source.

**Not fixed, and not attempted.** Proposal: from write version 4 on, the SDKs look up the source too and send its incarnation in the body, which `copy_tenant` passes to its pin. That lookup needs `write` on the source, whereas a copy needs only `read`, and an operator's copy of a deleted tenant has no present incarnation.

**Test.** `test_late_copy_does_not_read_a_recreated_source`, an expected failure.
