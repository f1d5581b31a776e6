# Restarts on empty disks, and one tenant of 50 million rows, with 0.4.1

## Questions, written before the run

`customer` and `corpus` each need about 600 GB for the bucket and the caches, and the largest tenant's checkpoints are too short on one machine to show the inversion of priorities. So only separate machines can answer these:

1. Does `customer` survive a restart of all nodes on empty disks without a failed commit? With 0.4.0, 21,926 failed.
2. Do five of the fifteen nodes alone fail a commit that they have the capacity for, and are they relieved within 30 s when the other ten join? With 0.4.0, 272,539 and 66,183 failed.
3. What breaks in `corpus` at 50 million rows, which has never run, in the load, in the steady state and with one crash?

The smallest cluster that holds the data has 15 servers of 6 cores, 20 bucket shards of 2, and 5 generators of 8. One cluster serves both workloads in turn.
