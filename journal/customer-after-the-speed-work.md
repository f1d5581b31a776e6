# `customer` at full size after the work on speed

## Questions, written before the run

40 million rows need about 600 GB for the bucket and the caches. The gains of the vector search grow with a tenant's size, and a cold start depends on the links and on the bucket's read limit. So only separate machines can answer these:

1. Where does the time go in the steady state now, and what are the query p99 and the largest tenant's p50? [With 0.4.0](where-the-time-goes.md), the nodes used 16 cores, and those latencies were 36 and 18 ms.
2. Does a request fail at 80,000 commits/s? With 0.4.0, 3.5% of the queries did.
3. After a restart of all nodes on empty disks, does a query fail from 60 s on? With 0.4.0 they failed for 97 s, and with an earlier build of 0.4.1 for 160 s.

The smallest cluster that holds the data has 15 servers of 6 cores, 20 bucket shards of 2, and 5 generators of 8.
