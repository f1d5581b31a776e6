# A second page of `lantern query` needed a history

**Found by** a model tester of the clients. `--text … --offset 10 --at-position P` always got `snapshot_expired` without a pin or a retention.

**Cause.** [An earlier fix](past-search-used-present-schema.md) read the schema with `GET /history/P`, which does not know the snapshots of searches.

**Fix.** After `snapshot_expired` the command takes the present schema. That does not bring the earlier bug back: a snapshot belongs to one search,
including its fields, so a search of other fields gets `snapshot_expired`.

**Test.** `test_search_pages_need_no_pin_and_no_retention`. **Cost.** One more request for such a page.
