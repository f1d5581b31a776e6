# `resolve` reported a completed copy as aborted

A model tester of the clients withheld the reply to `source.copy("target")`, and passed the error's request id to `source.resolve`.
All SDKs answered `aborted`, while the target existed.

Only the target records that id, so the source aborted an id that it had never seen. A client now remembers the target of each of its
copies, and sends `resolve` and `get_request_status` there. Test: `test_request_id_of_a_copy_is_resolved_in_its_target`, and its
counterparts in TypeScript and Rust. It costs no request.

Recording the id in the source too would cover other processes. It was not built: a copy needs only `read` on its source, and would
then advance that tenant's position. Request ids stay local to a tenant, and the manual says to which one a copy's belongs.
So `aborted` from the source in a new client is the documented behaviour, and has no expected-failure test.
