# Open faults of failure detection, saturation and the status

Model testers found these on real processes, or earlier benchmarks did. None is fixed, and no fix was attempted. Each test runs on virtual time, asserts
the promise, and is expected to fail. It first checks the same cluster without the trigger.

| Test | Measured | Suspected cause |
|---|---|---|
| `owner_with_slow_bucket_reads_commits_or_is_replaced` | No acknowledgement for 62 s | Each read of the member list is cancelled after 2 s, so the lease expires, while successful PUTs hide the stall |
| `node_without_outbound_connections_serves_every_tenant_or_is_unready` | 503 from a ready node | A node's own suspects do not count against it |
| `node_without_outbound_connections_evicts_no_healthy_node` | Both healthy nodes are unready | It assumes that a live majority would have evicted it first |
| `restarted_node_becomes_ready_despite_one_blocked_link` | Unready after 120 s | `is_reached_by_members` has no timeout |
| `brownout_of_delayed_writes_starts_no_takeover` | 33 takeovers in 100 s | A node whose hedges succeed counts as a healthy witness |
| `full_restart_meets_the_bound_with_one_write_a_second_to_each_key` | Over 10 s | Each join is a separate write of the member list |
| `takeover_meets_the_bound_after_commits_have_saturated_the_link` | 26 s, against 7.5 s at an eighth of the load | No commit is refused for the size of the tail |
| `restart_on_empty_disks_meets_the_bound_at_the_read_limit` | Over 10 s | The reads that open all tenants exceed the limit |
| `store_latency_above_2_seconds_does_not_stall_the_link` | 1% of the possible reads at 3 s | Every attempt is overdue. The loss starts earlier: 99% at 0.5 s, 36% at 1 s, 8% at 1.8 s |
| `failed_node_is_reported_after_a_rolling_restart_of_the_others` | `healthy`, with no failure | Failure records are only in the memory of their witnesses |
| `tenants_that_successors_serve_are_not_unavailable_after_a_pause` | A tenant that answers is listed | The resumed node lists what it abandoned until its first retry |

Clients that wait for each reply did not show the first fault. It needs commits that keep arriving.

One result of a benchmark has no test:

- Commits that are refused for lagging checkpoints after a restart on empty disks. Nine simulated workloads with 30 to 120 tenants were tried. Those above 10 s
  were so without queries too, which the test above shows.

The tests of [the goodput of 145 commits a second](admission.md) and of [`reader-growth`](overload-scenarios.md) are described with those results.
