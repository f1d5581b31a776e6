# A second `unpin_snapshot` left its pin

A model tester of deployments pinned and unpinned twice at one position. One pin stayed for its hour, and kept a deleted row readable.
Concurrent unpins left three pins of four.

The client kept the last id of a position after its pin had ended, as a mark that it had pinned there, and the next unpin deleted that
id again. Concurrent unpins all read the first id.

An unpin now takes its id when it starts, and puts it back if it fails or is cancelled. An empty list is the mark. A client that never
pinned the position used to remove all other clients' pins there; it now gets an error that names `delete_pin`. That breaks a program which
unpins in another process than it pinned in, but a silent success would leave its data pinned.

Tests: `test_each_unpin_at_one_position_removes_a_pin` and `test_each_pin_snapshot_call_has_one_pin_of_its_own`, with their counterparts in TypeScript and Rust.
