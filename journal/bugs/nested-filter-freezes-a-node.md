# One query with a nested filter froze a node

**Found by** two model testers who had not written the code.

**Symptom.** A `count` of 0.94 MiB, with 140,000 conditions under 55 levels of `$not`, stopped a node for 14 s if its token was limited to rows. That also held at a quota of 0, and
the peers declared the node failed. Three such searches on `POST /v1/query` held all compute threads for 110 s. A filter that one tenant's route accepted
could get 413 on these two routes, for its depth or its operator count.

**Cause.** Both routes parsed the request on an I/O thread, before any admission, and encoded it again for the owner. The encoder used `json!`, which copies its operand at
every level, so it cost size × depth. Its second spelling, for deep filters, has more operators than the client's. The checksum of a cursor used the same encoder once for each query.

**Fix.** There are three parts, and each removes one cause.

- A node never encodes a client's filter again. `ObjectText` edits the request's text, and copies what stays. So the owner checks the client's own spelling on every route.
  The token's filter joins it in a list under `$and`, as before, or inside its own `$and` if it is too deep for that.
- `Node::process_query_text` admits the work to the CPU queue and runs it on a compute thread, by the rule that the owner's parser has. The memory is reserved before parsing.
  The limit of 1 MiB now applies while the body arrives.
- The encoder builds a tree that borrows the operands and knows its depth, so it is linear. Parsing a `$reachable` no longer copies the filters of its steps.
  All queries of a request share the hash of its permission filter.

**Rejected.** Sending the token's filter beside the body would need no edit at all, but an owner of 0.4.0 would ignore the unknown field, and show the hidden rows.

**Tests.** `filter_cost.rs` in `lantern-api` counts allocated bytes for each kind of nesting. `test_filter_at_a_limit_has_the_same_result_on_every_route` and
`test_request_is_charged_for_its_memory_before_it_is_parsed` use real nodes. `cursors_of_the_previous_release_are_valid` shows that the new encoder gives the same text.

**Afterwards.** A model tester sent 14,000 requests with unusual JSON to owners of both releases, and saw no hidden row. The edit had moved `type` to the front of each query, which made the owner
reject a duplicate key that it otherwise accepts, so members now keep their order. One difference from 0.4.0 stays: if both the token's filter and the request's have over 61 levels, their conjunction exceeds the depth limit.
