# A request budget for the cluster

At a tenth of the peak, 15 nodes cost $12.27 an hour, three quarters of the peak's bill, because each stream buys low latency
with a fixed rate of PUTs. `--request-budget` lowers that rate. It is off by default because it raises latency; the
[sizing guide](../docs/sizing.md#the-request-budget) has the curve.

Only the chosen design was built. The alternatives were compared by arithmetic.

| Question | Choice | Instead of |
|---|---|---|
| Who divides the budget | Each node, from the record rates in the probes that it already gets | The planner, which adds a failure mode |
| Shares | By the square root of the rate, which minimizes the mean wait | Proportional shares, under which a node with 1% of the load waits 0.4 s at $6 |
| Checkpoints and merges | Their measured rate is subtracted from the node's share | Delaying them, which breaks the bounds on memory and erasure |
| The second copy | Dropped below about 33 PUTs a second | At 18 a second it lengthens the interval by 55 ms to save 30 |

The first measurement showed no effect at any budget. Only one node of the example had load, so it rightly got half the cluster's
budget. The example now gives the other nodes the same rate of small commits.
