# The customer's load at full size, with 0.4

## Questions, written before the run

With 0.3.0, `customer` failed 0.7% of its queries with no fault, and a lost zone failed 28,000 commits. The eight-node model showed neither
the failures nor the planner's churn behind them, because its cores are steady and its largest tenant is small. The full size needs about 600 GB for the bucket and
the caches, so one machine cannot answer these:

1. Does any query still fail after ten minutes with no fault, and what do the slowest ones wait for?
2. Does the planner stay still on real machines with nearly full caches, and what do the nodes download?
3. Where does the CPU time go at this size?
4. Which requests fail through a crash, a pause, the loss of one of three zones and a rolling restart?

The smallest cluster that holds the data has 15 servers of 6 cores, 18 bucket shards of 2 and 5 generators. The generators have 8 cores, because two with 6 lagged in the last run.
