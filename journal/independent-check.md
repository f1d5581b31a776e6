# An independent check of the promises

The simulation and `lantern-check` were written together with the system, so they can share its wrong
assumptions. This check was written afterwards, from the requirements and the manual, by someone who
wrote none of the product and did not read `lantern-check` or `lantern-bench`.

```sh
LANTERN_EXECUTABLE=target/release/lantern python3 -m tests.audit --seed 1 --duration 600 [--layout dedicated]
```

It prints a verdict for each promise and exits with 1 on a violation, leaving the record, the logs and the
bucket in a directory that it names. `--record FILE` checks a saved record again. The seed fixes the order
of the faults and each client's random choices, not the timing. All faults take about 5 minutes, and the
wait for deleted bytes up to 15 more; `--erasure-timeout 0` skips it.

## The promises

| Verdict | Promise | How the record shows it |
|---|---|---|
| `P1` | An acknowledged commit is saved | Every commit writes a receipt row that nothing changes. At the end all nodes are killed and their caches deleted; every committed id must have its receipt, at its position |
| `P2` | One epoch extends the log; a deposed writer's commits are neither acknowledged nor visible | No position has two commits, epochs never fall along the log, and no other receipt exists |
| `P3` | All models at one position | Each read has a scan, a get, edges, a traversal, counts, a BM25 search and a vector search. All must equal the model at the reply's position, scores included |
| `P4`, `P4-lease` | Reads see earlier acknowledgements, without and with `min_position` | The position is at least the highest one that had been returned when the read was sent |
| `P5` | One outcome for an id | All retries, concurrent duplicates on other nodes, lookups and resolves agree; at most one reply is not a replay |
| `P5-refused` | A refusal saves nothing | Some refused commits are never retried, and must resolve as aborted |
| `P5-10s` | A takeover blocks commits for at most 10 s | The longest gap between a tenant's acknowledgements. If no node ran, or the bucket was unreachable or hostile, it counts from the end of that |
| `resolve`, `reuse` | `resolve` is final; other content under an id is rejected | Resolves race with their commits; old ids are reused |
| `real-time`, `serializable` | Strict serializability | Positions respect real time. Preconditions, patches and `_where` counts hold in the model at the commit's position |
| `abort-cause` | No abort without a reason | The reported row and version existed at some position during the request |
| `invariants` | Conditional updates lose nothing | Transfers keep their total, and a counter equals its committed increments, in every read |
| `cursor`, `snapshot` | Pages never mix positions; pins survive takeovers | Slow paging during faults; the concatenated pages equal the model |
| `schema`, `deletion` | Declared and dropped fields; deleted and recreated tenants | Sequential clients take names through three incarnations. Busy tenants have a field dropped every few seconds |
| `erasure` | A deleted tenant's bytes leave the bucket and live caches within 15 minutes | The files are searched for a marker string of each. A live tenant's marker must be found |
| `sigterm` | No commit fails in a drain, which ends within 30 s | Clients stop choosing the node when `/readyz` fails, as a load balancer would |
| `errors` | No crash, `internal` or `corruption`; commit errors have an outcome | Every reply |

Checked by hand, once: every route, key, default, limit, error code and scope of the API reference, the
flags and variables of `dev`, `serve` and `s3sim`, a cursor after 590 s, and erasure after `/compact`.
Not checked here: recall, performance, TLS, wrong clocks, and partitions between nodes.

## Method

Four nodes run on the simulator's `standard` profile. About 45 client threads use six long-lived tenants
and many short-lived ones, and every request and reply is recorded on one clock. The faults hit the owner
of a tenant, with a burst of commits and reads in flight: SIGKILL (one node, two in a row, all, during a
drain, during a bucket outage), SIGSTOP (30 s, 1 to 4 s, three nodes of four), SIGTERM, stale and damaged
caches, one node without the bucket, without its responses or without uploads, a bucket outage, and the
`hostile` profile. A paused node also gets reads just before it resumes, which is when a stale answer is
most likely.

A general linearizability search was not needed. After the last `resolve` every id has a position or is
aborted, so the checker replays the commits in position order on two dictionaries and compares each read
with them. The cost is linear, and every byte of a reply is checked.

`tests/audit/test_audit.py` takes the record of a short run and falsifies it in 24 ways, at least one for
each verdict; the checker must name the right promise each time. It is part of `scripts/test.sh`, and
enforces neither of the two verdicts that depend on the machine's speed.

