# Maintenance calls waited an hour for a node

A model tester of the clients ran `export`, `rollback`, `copy` and `undelete` with `--timeout 2s` against a stopped node. Each was still
running after 45 s. These calls have the maintenance timeout, since their work grows with the tenant, and it covered their lookup and all retries.

In all SDKs, `timeout` now limits the lookup, and the time since a node was last reachable. A node's reply shows that it is, and so does an
attempt of 10 s, which a failed probe would have ended. Without the second rule, a proxy's read timeout would end a long compaction.
Cost: a maintenance call no longer waits out an outage that is longer than `timeout`.

Tests: `test_command_ends_by_its_timeout_without_a_node`, `test_maintenance_call_ends_if_no_node_is_reachable_for_the_timeout` and their neighbours.
