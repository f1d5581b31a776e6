# A long call did not fail over

**Found by** a model tester of the clients. With `timeout=5`, a long poll whose node was killed after 6.5 s failed without trying the healthy owner. `4e462dd` passed.

**Cause.** The [limit on the time without a reachable node](maintenance-calls-without-a-node.md) counted every attempt below 10 s as such time, although its probes were answered.

**Fix.** In all three SDKs, that time starts again after an attempt during which a probe got a status below 500. A proxy without nodes answers with 5xx.
The rule of 10 s stays, for a proxy that does not route `/healthz`. Counting from the first failure was rejected: a second broken connection would end the call.

**Test.** `test_long_call_is_retried_after_the_timeout_only_if_a_node_answered_its_probes`, and its counterparts in TypeScript and Rust. The unreachable node of
`test_maintenance_call_ends_if_no_node_is_reachable_for_the_timeout` answered probes with 200; it now answers with 502, under the same timing and assertion.

**Cost.** A proxy that answers `/healthz` itself, and takes over a second to fail each attempt, keeps a maintenance call retrying until `maintenance_timeout`.
A first version broke the asyncio client's probes; the test of a paused owner and mypy showed that.
