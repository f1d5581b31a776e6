# A tenant opened without three commits, although two paused peers knew of their loss

**Found by** a model tester who had not written the code. The bucket lost a stream's newest segments, and its writer restarted while both peers were paused for 3 s. The tenant served 3 of 6 rows, also after they resumed.

**Cause.** A member that did not answer within 1.5 s counted as having no evidence, and nothing compared a later report with the end that had been used.

| Option | Result |
|---|---|
| Wait until each silent member answers or is evicted | Not built. It adds a second detection of up to 5.5 s to a takeover, and a longer pause still hides the evidence |
| Stop the tenant in memory when a late report arrives | Not built. The next owner would serve it again |
| Add a closed extent for the lost slots, so that putting them back repairs the tenant | Not built. Later commits may have reused the positions, and the collector would take the restored batches for covered |
| **Name the stream in the manifest, and store a loss record** | Chosen. The takeover is unchanged, and deleting the record gives the operator the tenant with its later commits |

**Fix.** A process remembers for a day which tenants it has recovered up to which slot, and compares that with the reports four times a second. Members send the report of a stream without a writer once to each peer,
where only new processes got it, and keep it after the stream's collection. `backup` and `verify` report such a tenant too, since [a second fix](backup-ignored-the-loss-record-of-a-released-tenant.md) also a released one.

**Tests.** `restarted_owner_learns_of_lost_segments_although_its_peers_are_paused` was an expected failure, and now has pauses of 3, 30 and 600 s. `late_evidence_of_a_loss_lasts_until_its_record_is_deleted` checks the 10 s, a restart of all nodes and the repair.
The model has no step for this. It adds no way to open a tenant or to delete an object, and its manifest write deposes the owner like a claim.

**What remains.** Until a peer resumes, the successor sees exactly what it would see if the peers had crashed and the lost segments had never been written. It must serve within 10 s in that case, so no protocol can prevent the answers in between.
The evidence also has no effect if the recovering process has exited by then and [no affected tenant is opened again](restart-before-late-evidence-hid-the-loss.md), or if an owner of 0.4.0 rewrites the manifest, which drops the field.

**Cost.** About 100 bytes of memory for a day for each tenant that is taken over. All tenants that were recovered from the stream report `corruption`, because nothing says whose batches were lost.
