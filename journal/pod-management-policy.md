# The chart's pod management policy

The manual promises that an update stops one node at a time, 30 s apart. Under `Parallel`, Kubernetes [kept neither](bugs/rollout-stopped-a-second-node.md).

| Option | Result |
|---|---|
| `maxUnavailable: 1` under `Parallel` | It needs the feature gate `MaxUnavailableStatefulSet`, which a chart cannot set. Not run |
| A hook that refuses an upgrade while a node is down | It misses a failure during the rollout, and gives no pause. Not built |
| A Deployment | It counts all pods, but has no claim and no stable name for each, so every update would empty the caches. Not built |
| `OrderedReady` | Chosen. 1.33.4 and 1.34.3 delete no pod while another is unready, and pause between pods |

It has three costs.

- Pods are created in order, 30 s apart, also at the installation and after all were deleted. So the first must become ready alone, beside members that have died. `test_first_pod_becomes_ready_alone_after_all_pods_were_killed` checks that.
- While a pod is unready, none with a higher ordinal is created, which also blocks a scale-up after the loss of a zone. The manual says how to move that pod; those commands have not been run, since they need a scheduler and volumes.
- The field is immutable. On 1.33.4, `helm upgrade` from the chart of 0.4.0 failed and left the pods alone. After a deletion of the StatefulSet that orphans its pods, it succeeded, kept all three claims, and replaced only `lantern-2` at first.
