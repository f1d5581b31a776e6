# Four paths ignored the one right clock

**Found by** two model testers who had not written the code (the first two rows), and a model reviewer of the manual and the journal (the others).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With a bucket 30 hours behind, an open tenant accepted commits that no clock could date, and `at_time` later showed one for a time before it was sent | Only the path that opens a tenant refused them | The executor refuses them too, and every request to an open tenant passes through it | `node_that_has_never_agreed_with_the_store_refuses_writes`, which now sends five kinds of write to the open tenant |
| After a fast clock was corrected, `earliest_position` was the present position, and `lantern changes` omitted a deletion of 200 rows | It was the last record with the start's time. Timestamps never descend, so all records had that time | It is the start's position until that has expired | `history_that_started_under_a_fast_clock_reports_its_first_position` |
| An evicted node's right clock was ignored if the others were under 10 minutes off, and had started or jumped after its eviction | A request may be delayed, so only a large offset was taken from one. Only a process that saw the eviction while the clocks differed sent probes | A node probes any non-member whose probe shows another time. The reply has a bounded delay | `right_clock_of_an_evicted_node_counts_whenever_the_others_start_or_jump` |
| `query_tenants` could read a stale state from an owner whose clocks had stopped | It sent no `Lantern-Clock`, and `POST /v1/query` ignored that header | The three SDKs send it, the coordinator passes it to each owner, and the reply has a sample of each | `search_of_several_tenants_checks_the_echo_of_an_owner_with_a_stopped_clock`, and one test in each SDK |

**Cost.** A client's first search of several tenants takes a read barrier on each owner, as its first query does. Owners and coordinators of 0.4.0 ignore the echo of such a search.

A fifth path was [fixed later](evicted-clock-was-not-found.md).

**Test change.** The replies that earlier releases recorded for the format fixtures have the wrong `earliest_position` too, since their first records share a millisecond. The fixtures are unchanged.
Their test now requires the first position that can really be read, and that every position from there to the recorded one can be read.
