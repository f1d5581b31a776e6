# A Helm rollout stopped a second node, and ignored its pause

**Found by** a model tester who had not written the code, with a real Kubernetes control plane. While `lantern-0` was unready, 1.33.4 and 1.34.3 deleted `lantern-2`. 1.33.4 also deleted the next pod 0.1 s after the previous one was ready, instead of 30 s.

**Cause.** Under `podManagementPolicy: Parallel`, an update ignores lower ordinals, and 1.33 ignores `minReadySeconds`.

**Fix.** The policy is `OrderedReady`. [The decision](../pod-management-policy.md) has its costs.

**Tests.** `test_rolling_update_waits_until_every_pod_is_available` checks the rendered chart. Both of the tester's scripts pass on both versions.
