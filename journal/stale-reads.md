# Queries can opt in to stale answers while the bucket is down

## Problem

In a bucket outage of 60 s on 30 nodes, no query was answered after 0.71 s, although every tenant was open and cached. All nodes also failed `/readyz` after 5 s, which leaves a load balancer without a backend.

## Decision

- A query with `allow_stale` asks for the usual proofs, but its result waits at most 0.5 s for them, and not at all once the node has lost the bucket. An error always waits, since `position_not_reached` or an unknown field may be false.
- The node that executes the request owns that deadline, because two of the three proofs, the clock echo and the membership lease, are outside the tenant.
- A node that cannot read a manifest sends a query to the owner in its route or in the plan. Otherwise a load balancer would reach nodes that have to wait for the tenant's home.
- A node without the bucket stays ready while most members are reachable and report the same. A node that has lost both the bucket and its peers still fails `/readyz`.

## Rejected

| Option | Why |
|---|---|
| Never take a proof with `allow_stale` | It saves a round trip, but every reply would have to say `stale`, and a replaced owner would answer although the bucket is healthy |
| Start a second, unproven execution when the first is slow | It needs no shared state, but runs each query twice in an outage, and cannot tell a cold query from a missing proof |
| A longer read lease | Every takeover waits for it |

A tenant that is idle and released, or a block that is not cached, still needs the bucket.
