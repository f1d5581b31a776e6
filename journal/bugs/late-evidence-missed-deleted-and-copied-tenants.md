# Late evidence missed a tenant that had been deleted or copied

**Found by** a model tester who had not written the code. A tenant was deleted or copied between its recovery and the [late evidence](paused-peers-gave-no-evidence.md) of lost segments. The undeleted tenant and the copy were served without an acknowledged row.

**Cause.** The mark went only to a live manifest of the recovered incarnation. An undelete starts a new incarnation, and nothing recorded the copies.

**Fix.** The recovering process remembers names instead of incarnations, and marks whichever manifest a name has, also a tombstone. An undelete and a copy check the mark of their source.
Each copy already sends a marker to its source's owner, which now adds the target to the names of that source's recoveries. A name is removed only after its owner was told to stop, so a copy in between is added too.

| Option | Result |
|---|---|
| Store each recovered end in the manifest, and pass it to copies and undeletes | Not built. It would cover every copy, but each open would need a lookup under `losses/`, and the list would grow with each takeover |
| Mark a later incarnation only if it is an undelete | Not built. The log's manifest does not say how its tenant was created |
| **Mark the name, and the copies that the recovering process sees** | Chosen. It needs no format change and no request before there is evidence |

**Tests.** `late_evidence_reaches_a_deleted_tenant`, `late_evidence_reaches_an_undeleted_tenant` and `late_evidence_reaches_a_copy`. `loss_record_of_a_purged_tenant_leaves_its_name_usable` guards against a false report.

**What remained.** A copy was missed if its source was deleted, or owned by another process, when the copy was made. [A later fix](late-evidence-missed-copies-of-other-owners.md) stores the ends, as the first option proposed.

**Cost.** A tenant that is created or replaced under a remembered name before the evidence arrives also reports `corruption`, although it has lost nothing, until the operator deletes the loss record.
