# A `PropertyGraphIndex` silently retrieved few entities or none

**Found by** a model tester who had not written the code, in two ways. After the manual's model switch, only new entities were found. With a `vector_store` beside the graph store, none was.

**Cause.** The index embeds no entity that the store already has, so it never replaces a dropped vector. With a `vector_store` it writes the entities without vectors, but its retriever asks the graph store.

**Fix.** The store cannot change either decision, so `vector_query` raises `ValueError` with the remedy: if a matching entity has lost its vector, and if no entity has one.
An error for every entity without a vector would be simpler, but programs add such entities on purpose, as the fixture of 0.4.0 does. Those rows now have `_omits_embedding`.
With `supports_vector_queries = False`, the tester's index with a `vector_store` retrieves the right triplet.

**Tests.** `test_entity_search_fails_until_every_dropped_vector_is_replaced` and `test_entity_search_fails_if_only_chunks_have_vectors` failed before the fix.

**Cost.** A search takes one more query in a tenant that has dropped a field or changed its settings. There, an entity that 0.4.0 wrote without a vector causes the error until it is written again.
An index that gets a `vector_store` only after some entities have vectors is not detected, since the store sees the same calls as for entities without vectors on purpose.
