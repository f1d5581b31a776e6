# A restart kept a deleted tenant in a disk cache for over 15 minutes

**Found by** a model tester who had not written the code. Three nodes were restarted 9 minutes after a deletion, and a cache still had the tenant after 1,242 s.

**Cause.** An object leaves the cache after six passes, two minutes apart, at which no role needs it. A new process counted from 0 again.

**Fix.** 30 s after its start, a node reads the manifests of the tenants whose objects it has found on its disk and does not need, and drops the objects that they no longer name.
Storing the counts on the disk was rejected, since it needs a file format and misses the time for which the node was down. Dropping all those objects would make every restart cold.

**Test.** `restart_does_not_delay_the_erasure_from_a_cache_and_keeps_live_objects`. The tester's script, with a restart after 300 s, now sees the last copy leave after 334 s.

**Cost.** One GET for each such tenant after a restart.
