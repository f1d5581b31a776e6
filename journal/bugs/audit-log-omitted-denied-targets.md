# The audit log omitted what was denied

**Found by** a model tester who had not written the code, with real processes. A copy that was denied for its target had no `target`, a denied `POST /v1/query` had no `tenant`, and a 401 of the peer route had no line.

**Cause.** The target was authorized before the entry had recorded it. An entry took its tenant only from the path. The peer route bypasses the handler that writes the lines.

**Fix.** A copy is recorded first and authorized afterwards. A denied search of several tenants has `tenant` in its error, like its other failures, and an entry without a tenant takes that one.
The peer route logs its 401, within the same limit of 100 lines a second. A copy that is denied for its source still has no `target`, since a node reads no body of an unauthorized request.

**Test.** `test_each_denial_is_logged_with_what_was_denied`.
