# A node did not start while its cache disk hung

**Found by** a model tester of the timeouts on the cache disk.

**Cause.** The adoption of an earlier process's files was the one disk operation outside the queue that has a timeout.

**Fix.** It runs in that queue. After 5 s the node starts without its disk and reports it, and the adoption continues in the background.

**Test.** `test_node_starts_although_its_cache_disk_hangs` was an expected failure.

**Cost.** A healthy disk whose adoption takes over 5 s is reported as failing until the first write after it.
