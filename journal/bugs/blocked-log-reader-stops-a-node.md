# A blocked reader of standard error stopped a node

**Found** as a lead by a model tester of the core, and confirmed with a real node whose standard error was a full socket, as with a stalled log collector.

**Symptom.** After another node had failed, it created no tenant for three minutes.

**Cause.** The thread that logged wrote the line itself, and blocked.

**Fix.** `tracing-appender` writes the lines from a thread of its own, and discards those beyond 16,384 waiting ones. That thread also ignores
[failed writes](failed-log-write-ends-the-process.md).

A model tester of that fix found that the node did not exit after SIGTERM if standard output was blocked too: with a full queue, the library prints there at the end.
That flush and the line `listening on` now have their own threads.

**Tests.** `node_with_a_blocked_log_reader_serves_after_a_failure` and `node_with_a_blocked_reader_of_both_outputs_exits_after_sigterm` failed before their fixes. Only the tester's script fills the queue.

**Cost.** A killed process can lose its last lines. The message of a panic is still written directly.
