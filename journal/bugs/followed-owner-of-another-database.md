# A followed URL that passes to another database

A model tester of the clients drained an owner while a client with `follow_owner` was idle, and gave its port to a node of another
database with the same keys and tenant name. All SDKs acknowledged 10 of 10 commits, and the configured cluster had none. With other
keys, Python and TypeScript failed every later call.

The client kept the owner's URL until a retryable error, and no request named a database.

Every reply now has `Lantern-Database`. A followed request sends it back, and a node with another id refuses it before the token check.
The client also takes any reply without that id for a transport failure, which covers older nodes and servers that are not Lantern.
Configured URLs are not checked, since a restore gives them a new id on purpose.

Tests: `test_commit_avoids_another_database_at_the_address_of_the_owner`, and one against a scripted server in each SDK.

Cost: one header in each reply. Nodes of earlier builds send no id, so they are not followed. One of those in the other database still
executes the first request, which the client then repeats in its own. Without TLS, the server at that address receives the token once.
An id in the path of `Lantern-Owner` would have covered released SDKs too, but an older owner would answer it with 404 during an upgrade.
