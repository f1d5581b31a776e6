# A search on shards or across tenants evaluated its filter in every phase

**Found by** a model tester of shards. A hybrid search with an `$elemMatch` filter, two boosts and `limit_per` took 2 s on a plain tenant of 400,000 rows, and timed out after 10 s once the tenant had shards.
So did the same search through `POST /v1/query`.

**Cause.** Each phase had its own searcher, and `boost` and `limit_per` send up to 150 phases. A phase that lasted over 100 ms also ran on the second holder.

**Fix.** The phases of a request share a [session](../shard-sessions.md), and a phase is not hedged while its holder computes it.

**Cost.** One more message for each shard and query, and the holder keeps the query's bitmaps between its phases. A holder of 0.4.0 still repeats the filter.

**Tests.** `searches_of_many_phases_compute_at_most_twice_the_steps_of_a_plain_tenant`, `large_filter_is_sent_to_a_holder_only_with_the_first_phases`,
`holders_free_a_session_when_its_query_ends_or_its_owner_fails` and `phase_is_hedged_only_once_its_holder_stops_computing_or_answering`.
