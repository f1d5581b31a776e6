# One stream for each tenant, or for each node

The average tenant commits 8 times a second, so a stream of its own has almost nothing to group. The
two layouts run the same code; the node only chooses which stream a tenant opens on.

Measured with `cargo run --release -p lantern-log --example flush_policy -- [--dedicated] --traffic
NAME`: 15 nodes, 3,000 tenants, 25,000 commits/s, `standard`, on virtual time, one run each (60 s
shared, 20 s dedicated). The bill is the log's alone and includes throttled requests.

| Layout | Traffic | p50 / p99 ms | PUT/s | $/hour |
|---|---|---|---|---|
| **Shared** | Zipf | 64 / 108 | 754 | 15 |
| | Uniform | 63 / 106 | 773 | 16 |
| | Moving | 64 / 108 | 756 | 15 |
| Dedicated, default budget | Zipf | 4,950 / failed | 18,278 | 329 |
| | Uniform | 5,132 / 20,445 | 24,833 | 447 |
| | Moving | 3,522 / failed | 19,240 | 346 |
| Dedicated, 1.1 PUT/s for each stream | Zipf | 311 / 958 | 3,222 | 58 |
| | Uniform | 570 / 1,159 | 4,146 | 75 |
| | Moving | 313 / 960 | 3,267 | 59 |

"Failed" means that more than 1% of the commits were refused or still unconfirmed 30 s after the run.
The bucket accepts 3,500 writes a second, so dedicated streams either collapse or must wait about a
second. At a tenth of the load they do meet the latency target (52 / 139 ms), for $37 an hour against
the shared layout's $12 at 66 / 114 ms.

Shared is the default. What it costs:

- One seal fences all tenants of the stream, so taking one tenant from a live node by force makes that
  node take over all its others again. Planned moves use a release and avoid this.
- Every successor reads the whole tail, also the part that belongs to other successors' tenants.
- The tail is trimmed only as fast as its slowest tenant checkpoints, and a deleted tenant's batches
  stay until then.
- An unreadable segment header can affect several tenants.

Dedicated remains a switch, for a node or a single tenant. It suits a cluster with few tenants, a very
hot tenant whose bytes would fill its neighbours' tail, and a tenant that cannot checkpoint.
