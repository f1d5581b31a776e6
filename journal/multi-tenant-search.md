# One ranking over several tenants

**Problem.** With Cranfield divided unevenly among three tenants, merging their hybrid scores lowered nDCG@10 from 0.39 to 0.27. A tenant with 1.4% of the documents took 39% of the top ten,
because a fused score is a rank within its tenant, and BM25 uses that tenant's statistics.

| Option | Messages in sequence | Outcome |
|---|---|---|
| Merge the sides' lists of ordinary searches | 1 | BM25 stays wrong. It reached 0.389 in the client |
| Sum the statistics, and then run whole searches under them | 2 | Exact for a plain search. Fusion below `candidates`, `boost`, `limit_per` and `diversify` would each need a second implementation, or a weaker meaning. Not built |
| Make each tenant a shard of one search | 3 to 6 | Chosen. The coordinator of a large tenant already merges statistics and hits, so every option keeps its meaning, and the ranking code is unchanged |

| Decision | Options | Choice and reason |
|---|---|---|
| The snapshot between the phases | The store of search pages; a snapshot held for the request | Held for the request, until its release or its timeout. Pages stay for ten minutes, so frequent searches would have evicted them and kept many memtables |
| Who names a held snapshot | The coordinator; the owner | The owner. A repeated request could otherwise replace the snapshot after the first reply, and the rows' ordinals would then be those of other rows |
| The permission filter | In every phase, as for shards; evaluated once, with the snapshot | Once. A phase then cannot omit it, and a `$reachable` in it runs where the edges are |
| Transport | New peer messages; operations of a tenant | Operations. They get routing, relays and the wait for a takeover from the router. Holding a snapshot takes the path of a query, with its quota and its proof of freshness |
| A lost snapshot | Fail; start again | Start again, at most four times, since a search has no effect |

The model test compares random searches of three tenants, which share ids and have different field ids, with a reference that copies their visible rows into one tenant.
On three nodes, all 225 Cranfield queries give the same ids and scores as one tenant, for text, exact vector and hybrid searches.

Medians in ms of 100 requests from the Python SDK (`scripts/benchmark-multi-tenant.py`), each followed by that of one tenant with the same rows. Three nodes of a development build and the client
shared three cores of an overloaded machine, so little work ran in parallel.

| Rows | Tenants | Text | Vector | Hybrid |
|---|---|---|---|---|
| 1,000 | 3 | 5.2; 2.0 | 5.0; 2.7 | 7.7; 3.0 |
| A million | 3 | 7.3; 2.8 | 9.4; 4.3 | 13; 4.1 |
| 40,000 | 16 | 13; 2.7 | 14; 3.0 | 21; 3.4 |

A further tenant costs about 0.7 ms for one side, and 1.1 ms for both. An approximate hybrid search ranks its lower vector candidates by estimates, which depend on the runs. So its
top ten had a Jaccard index of 0.90 with that of one tenant, and 1 with `"exact": true`.

**Not done.** The first phase could share a message with the holding of the snapshot, and the phases of tenants with one owner could share a message.
