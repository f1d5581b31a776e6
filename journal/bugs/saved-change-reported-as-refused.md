# A saved change was reported as refused

**Found by** model testers of the clients, of storage and of deployments behind a proxy.

| How it showed | Cause | Fix |
|---|---|---|
| A saved commit of 12 MB of vectors got `RefusedError` when it was committed again after a `put_schema`, or through a new client | The SDK skipped the lookup of vector fields for a pending request id, and fell back to lists of 45 MB. Its size check ignored the earlier attempt | The lookup precedes any attempt that needs it, and keeps a pending id's incarnation. A failed lookup or size check after an unknown attempt is unknown |
| A commit of 10 MB was refused as 36 MB after another client dropped an unrelated field | The same fallback after `schema_conflict` | The vector fields are looked up again |
| An identical call got `request_id_reused` after its field was activated as a vector | The first attempt was hashed as JSON, and the retry was base64 | The node also tries three spellings of each value whose field was declared later. Base64 has lost the digits of f64 arrays, so the SDKs then send lists once |
| Behind nginx, `delete()` raised `RefusedError`, and the tenant was gone | nginx sent the request to a second node after the first had applied it and died. The second answered `unavailable` | In all three SDKs, a retryable refusal, `corruption` or `newer_format` makes a change's outcome unknown. A node gives those without looking for another copy |

Hashing every numeric array as f32 would need no spellings, but would replay a request whose numbers differ in their last digits, and would change stored fingerprints.

**Cost.** A commit that is still overloaded at its timeout raises `UnknownOutcomeError` even without a proxy, since an SDK cannot see one. A reused request id is hashed four
times, and with arrays sent twice.

**Not covered.** A token can expire between a proxy's two copies of one attempt. The 401 is then still `refused`, because nothing tells it from any other.

**Tests.** `test_saved_vectors_are_never_reported_as_refused`, `test_vectors_stay_base64_after_the_drop_of_another_field`,
`test_rebuilt_transaction_is_replayed_after_its_field_became_a_vector`, their TypeScript counterparts, `retry_may_respell_a_value_whose_field_has_become_a_vector`
and `outcome_covers_every_attempt` failed before the fix.
