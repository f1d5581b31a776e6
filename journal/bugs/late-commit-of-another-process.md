# A late commit overwrote the load of another process

**Found by** a model tester of the clients.

**Symptom.** A `load` or an import failed with a commit still in a proxy. Another process loaded the same ids, and the commit then arrived and overwrote them.

**Cause.** [The first fix](late-commit-of-failed-load.md) resolves the failed run's request ids, which only its process or its state directory knows.

**Fix.** A node cannot tell a late commit from that of a slow, concurrent load, but only the latter can answer a refusal. The lookup that starts a load returns a
ticket, which its commits carry. The sequencer refuses a ticket once a later one has been used, and returns that later one. A running load repeats the
commit with it, under the same request id. The state is two counters in the owner's memory, and a new epoch refuses all earlier tickets, so no stored format
or peer message changes. Tickets are issued from write version 4 on, since earlier nodes reject the key. Both `load` methods, the import, and LangChain's
`add_texts` with ids use them.

| Rejected design | Why |
|---|---|
| The SDKs record their request ids in a state directory | It misses a rerun on another machine or in a new container |
| Refuse a commit if one of its rows is newer than the sender's position | Blind writes would read key tables, and one frequently written row would starve a load |
| Keep the keys of recent loads, and refuse only on an overlap | 8 bytes for each row in flight, and a bound on that memory brings the starvation back |

**Limits.** A steady stream of short loads would refuse a slow one forever, which [a later fix](late-commit-of-overtaken-load.md) prevents. Plain commits, such as those of the example's
`ingest`, have no ticket: their unknown outcome needs a `resolve`.

**Tests.** `test_late_commit_does_not_overwrite_the_load_of_another_process`, `test_late_commit_of_a_load_has_no_effect_after_a_takeover` and
`test_late_commit_does_not_overwrite_an_import_without_the_state_directory` failed before. `test_load_completes_although_other_loads_overtake_its_commit`
and its counterparts for TypeScript and the import cover concurrent loads.

**Cost.** A running load uploads its commits in flight once more whenever another load starts in its tenant, or the tenant is reopened or moved.
At first those refusals counted towards `commits_per_second`: see [the regression](ticket-refusals-exhaust-commit-quota.md).
