# Separate clients on one slow uplink cancelled healthy uploads

**Found** by a model tester of the clients' and the importer's fixes. 100 Python clients each committed 100 kB over a shared 2 Mbit/s link with `timeout=60`. All calls failed after 60 s, with 89 and 90 rows stored in two runs. With release `4e462dd` all succeeded in 42 s, so this is a regression.

**Cause.** Each client counted only its own uploads, in all three SDKs, so the reply timeout omitted those of the others.

**Fix.** All clients of a process share the count.

**Still open.** A process does not know the uploads of others. The socket's unacknowledged bytes would show progress, but neither Node.js nor `reqwest` exposes them, and a local proxy acknowledges them at once. Removing the reply timeout would bring back [the stall on a dead connection](dead-pooled-connection.md).

**Tests.** `test_reply_timeout_includes_the_uploads_of_other_clients` failed before the fix; only Python has such a test. `test_upload_behind_that_of_another_process_is_not_cancelled` is an expected failure.

**Cost.** A dead connection is left later while other clients of the process upload.
