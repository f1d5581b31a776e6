# A history that starts under a fast clock reports retained times as expired (open)

**Found by** a model tester of the core. After a creation or a purge on a lone node whose clock was 300 s ahead, the times of those 300 s got `snapshot_expired`. No wrong row is returned, and positions work.

**Cause.** The first root has the end of the time range, and no field for its start.

No fix was built. Dating the root with the start would let a time before a purge select the state after it. A second time needs a format change, and would only turn this refusal into `invalid_request`.

**Test.** `time_after_a_purge_on_a_fast_clock_has_not_expired` is an expected failure.
