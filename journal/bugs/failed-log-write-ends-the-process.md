# A failed write of a log line ended the process

**Found by** a model tester of the core.

**Symptom.** With standard error on a full disk or a closed pipe, every node exited at its next log line, such as the one about a failed member.

**Cause.** `tracing_subscriber` reports a failed write with `eprintln!`, which panics if that fails too. The line `listening on` used `println!`.

**Fix.** Both ignore the error.

**Test.** `node_with_closed_output_pipes_serves_after_a_failure`.

**Cost.** Such lines are lost without a report.
