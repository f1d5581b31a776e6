# An idle release and a deletion closed admission before their uploads

**Found by** a model reader of the journal, where it was noted as open. No tester had shown it.

**Symptom.** A request that arrived during the release of an idle tenant, or during the deletion of one with a retention, waited for the checkpoint of the whole memtable.

**Cause.** Only drains, moves and restores checkpointed before they closed admission.

**Fix.** These two do so as well, if the memtable exceeds an eighth of what the slowest supported link downloads in time, about 6 MB. A smaller one costs no additional request.

**Tests.** `release_of_an_idle_tenant_with_a_long_tail_delays_no_commit` and `deletion_of_a_tenant_with_a_long_tail_serves_it_during_the_uploads`.
