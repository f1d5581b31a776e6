# Readiness, verdicts and undo

## A rolling update with cached DNS

A restarted pod has a new IP address, and its peers resolve the old one for 30 s. It reached the bucket and its peers, so it was ready
at once, and Kubernetes stopped the next pod. We ran the chart's rendered arguments in network namespaces whose hosts file lagged by 30 s:
three nodes of a debug build, and 24 tenants that commit and query. Each row is one run.

| Readiness | Ready after | Fewest ready pods | Most tenants on one node | Failed attempts |
|---|---|---|---|---|
| Before | 0.6 to 0.8 s | 1 | 24 | 7 |
| After a probe from each member (IPv6) | 30.2 to 30.3 s | 2 | 17 | 0 |
| The same, without a DNS cache | 1.0 to 1.2 s | 2 | 17 | 0 |
| The same, upgrading from `f51facf` | 30.4 to 30.5 s | 2 | 24 | 0 |
| The same, with a DNS lag of 60 s | 60.3 to 61.6 s | 2 | 24 | 0 |
| That, with the drain's fallback | 60.6 to 61.0 s | 2 | 18 | 0 |

A received probe proves that its sender reaches this process, so no message changed. A majority would not do: the one member that
cannot reach the new node may be the next to drain. `minReadySeconds` was the first idea, but Kubernetes has ignored it under
`podManagementPolicy: Parallel` (kubernetes/kubernetes#119234), and it is a guess at the cache's lifetime.

We first took readiness for the whole fix. But a host that is absent for 50 s loses its roles, so all standbys were on the third node. If
that would leave one node with every tenant, a drain now sends them to their homes. A drain of `f51facf` lacks that fallback.

Not done: joining only once peers reach the node.
It still joins, is evicted and rejoins, which can leave a failure without tenants in the status.

## Status

Reports are postcard, which allows no new field, so stops, quota refusals and bucket errors travel in the reply's body, which `f51facf` ignores.

A stopped node takes its record of takeovers with it. Relaying all records through all nodes would keep the count true, but every
report could then hold 4,096 of them, once a second for each open console. The failure is marked as partial instead.

The bucket's error rate has a window of 10 s, because an idle node makes one request a second. It needs about 4 s to cross 20% when a busy
cluster's bucket starts to refuse 80%.

## Finding a deletion

The command line and the console read the change feed backwards and count operations. A summary route would save the transfer but
not the reading of the archives, and would be one more call in three SDKs. Each search is bounded and names the range that it covered.
Undo is a restore. Writing only the deleted rows back would keep later commits, but could bring back rows that those meant to remove.

## Behind nginx

nginx rewrites `Host` by default, so the origin check refused the console's queries. A custom header would pass behind every proxy,
but also from a page that rebinds its DNS name to a loopback proxy. Browsers send `Sec-Fetch-Site` only to HTTPS and loopback
origins, which such a page is not, so that header is used.
