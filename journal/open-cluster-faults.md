# Open faults of saturation

Model testers found these on real processes, or earlier benchmarks did. None is fixed, and no fix was attempted. Each test runs on virtual time, asserts
the promise, and is expected to fail. It first checks the same cluster without the trigger.

| Test | Measured | Suspected cause |
|---|---|---|
| `takeover_meets_the_bound_after_commits_have_saturated_the_link` | 26 s, against 7.5 s at an eighth of the load | No commit is refused for the size of the tail |
| `restart_on_empty_disks_meets_the_bound_at_the_read_limit` | Over 10 s | The reads that open all tenants exceed the limit |

One result of a benchmark has no test:

- Commits that are refused for lagging checkpoints after a restart on empty disks. Nine simulated workloads with 30 to 120 tenants were tried. Those above 10 s
  were so without queries too, which the test above shows.

The tests of [the goodput of 145 commits a second](admission.md) and of [`reader-growth`](overload-scenarios.md) are described with those results.
