# The throttling of other prefixes slowed the log

**Found by** a model tester who had not written the code, by reading. S3 limits each partition separately, but 503s for `runs/` could reduce an unthrottled log to two slots in flight.

**Cause.** The flush policy used one throttle ratio for all writes of the process.

**Fix.** That ratio has no other user, and now counts only PUTs under `streams/`. All streams of a process still share it, because [one stream learns too slowly](../flush-policy.md).
The limit on the requests of lower priorities still counts every 503, since a new bucket has one partition.

**Test.** `only_the_throttling_of_streams_slows_the_log`. The simulated store has one limit for all prefixes, so the gain in latency is not measured.
