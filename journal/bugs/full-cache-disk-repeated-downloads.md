# A node with a full cache disk repeated its downloads

**Found by** a model tester as a lead, and confirmed by reading. It was not reproduced on a full file system.

**Cause.** Eviction started only at `--cache-limit`. On a smaller file system a write failed instead, which removed its object and so let the next write succeed. The capacity
therefore stayed at the limit, and warming downloaded everything that did not fit every 30 s. On a disk that accepted no write, it also downloaded the objects that were in memory, and those too large for it.

**Fix.** Each write lowers the limit to 97% of the cache's size plus the free space, if that is less. Eviction, warming and the planner then work as with a smaller `--cache-limit`,
and follow when space returns. A disk that accepts no write is warmed like no disk. Simulated nodes ignore the free space, which would make them depend on their machine.

**Tests.** `small_file_system_lowers_the_limit_and_causes_evictions`, `capacity_does_not_exceed_the_file_system`, `disk_that_accepts_no_writes_causes_no_repeated_downloads`.

**Cost.** One `statvfs` for each write. A `--cache-limit` above the file system no longer causes disk errors, so it shows only in `cache_excess_bytes`.
