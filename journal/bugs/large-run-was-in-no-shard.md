# A run that exceeded a shard was in no shard

**Found by** a model tester of shards, by reading. With caches of 2.9 GiB or more, a run whose index exceeds 35% of a cache stayed with the owner, and a tenant with only such runs got no shards.

**Cause.** The owner reports such a run as its objects, which have at most 16 MiB. It then dropped every entry below the minimum size of a sharded run, which is 56 MiB with the default cache.
The planner's test had objects of 5 GiB. And if the run's first object had no index, no shard listed its key, so no holder searched the run.

**Fix.** The minimum applies to the run, and the run's key is always reported.

**Cost.** The plan lists each object of such a run: about 1,300 keys for 20 GiB of index.

**Test.** `large_run_of_small_objects_is_spread_over_the_shards`. No real cluster has shown the bug or the fix, since that takes over 2 GiB of index in one run.
